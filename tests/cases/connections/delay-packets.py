"""Creates the device `distant`, which returns each IPv4 packet after argv[1] ms with its addresses swapped."""

import collections
import fcntl
import os
import select
import struct
import sys
import time

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"distant", IFF_TUN_NO_PI))
queue, deadline = collections.deque(), time.monotonic() + 170
while time.monotonic() < deadline:
    if select.select(
        [device], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 1
    )[0]:
        packet = os.read(device, 65536)
        if packet[0] >> 4 == 4:
            swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            queue.append((time.monotonic() + int(sys.argv[1]) / 1000, swapped))
    while queue and queue[0][0] <= time.monotonic():
        os.write(device, queue.popleft()[1])
