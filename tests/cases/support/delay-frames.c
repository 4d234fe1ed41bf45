// Copies Ethernet frames from one interface to another after a fixed delay, for a kernel without netem.
// Usage: PROGRAM INPUT_INTERFACE OUTPUT_INTERFACE DELAY_MS
#include <arpa/inet.h>
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

typedef struct Frame {
  struct Frame *next;
  double due_ms;
  int byte_count;
  char bytes[];
} Frame;

static double get_time_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static int open_socket(const char *interface, int protocol) {
  int descriptor = socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0), is_enabled = 1, buffer_bytes = 64 << 20;
  // The header preserves the state of checksum offloading.
  setsockopt(descriptor, SOL_PACKET, PACKET_VNET_HDR, &is_enabled, sizeof(int));
  setsockopt(descriptor, SOL_PACKET, PACKET_IGNORE_OUTGOING, &is_enabled, sizeof(int));
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof(int));
  setsockopt(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof(int));
  struct sockaddr_ll address = {
      .sll_family = AF_PACKET, .sll_protocol = htons(protocol), .sll_ifindex = if_nametoindex(interface)};
  if (bind(descriptor, (struct sockaddr *)&address, sizeof address) != 0) exit(2);
  return descriptor;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4) return 2;
  int input = open_socket(arguments[1], ETH_P_ALL), output = open_socket(arguments[2], 0);
  static char buffer[70000];
  for (Frame *head = NULL, *tail = NULL;;) {
    int timeout_ms = head ? head->due_ms - get_time_ms() + 1 : -1;
    poll(&(struct pollfd){input, POLLIN, 0}, 1, head && timeout_ms < 0 ? 0 : timeout_ms);
    for (int byte_count; (byte_count = recv(input, buffer, sizeof buffer, 0)) > 0;) {
      Frame *frame = malloc(sizeof *frame + byte_count);
      *frame = (Frame){NULL, get_time_ms() + atof(arguments[3]), byte_count};
      memcpy(frame->bytes, buffer, byte_count);
      *(head ? &tail->next : &head) = frame;
      tail = frame;
    }
    while (head && head->due_ms <= get_time_ms()) {
      Frame *frame = head;
      send(output, frame->bytes, frame->byte_count, 0);
      head = frame->next;
      free(frame);
    }
  }
}
