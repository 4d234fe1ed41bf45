"""Usage: PID MARKER_HEX. Adds 1,000,000 to the greatest 8-byte integer that precedes the marker in the process."""

import os
import signal
import sys
from pathlib import Path

pid, marker = int(sys.argv[1]), bytes.fromhex(sys.argv[2])
os.kill(pid, signal.SIGSTOP)
try:
    occurrences = []
    memory, page_map = (
        os.open(f"/proc/{pid}/mem", os.O_RDWR),
        os.open(f"/proc/{pid}/pagemap", os.O_RDONLY),
    )
    for fields in (
        line.split() for line in Path(f"/proc/{pid}/maps").read_text().splitlines()
    ):
        start, end = (int(address, 16) for address in fields[0].split("-"))
        if fields[1] != "rw-p":
            continue
        flags = os.pread(page_map, (end - start) // 512, start // 512)[7::8]
        for address in (
            start + 4096 * index for index, flag in enumerate(flags) if flag & 0x80
        ):
            page = os.pread(memory, 4096, address)
            offset = page.find(marker, 8)
            while offset >= 0:
                occurrences.append(
                    (
                        int.from_bytes(page[offset - 8 : offset], "little"),
                        address + offset - 8,
                    )
                )
                offset = page.find(marker, offset + 1)
    greatest = max(
        (value for value, _ in occurrences if value < 1_000_000), default=None
    )
    for value, address in occurrences:
        if value == greatest and value > 0:
            os.pwrite(memory, (value + 1_000_000).to_bytes(8, "little"), address)
finally:
    os.kill(pid, signal.SIGCONT)
