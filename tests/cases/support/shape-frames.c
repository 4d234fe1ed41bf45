// Copies Ethernet frames between pairs of interfaces, with the delay and the loss of their IPv4 hosts.
// Usage: PROGRAM NODE_COUNT. It connects portN and outN of bridge.mjs.
// Each line of the standard input, "SOURCE TARGET DELAY_MS JITTER_MS LOSS_PERCENT", names two hosts by their last byte.
// The frames of one pair of hosts stay in order.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { FIRST_CLIENT = 100, MAX_NODES = 16, BUCKET_COUNT = 32768 };

typedef struct Frame {
  struct Frame *next;
  int output, byte_count;
  char bytes[];
} Frame;

static struct {
  int delay_ms, jitter_ms, loss_percent;
  long last_due_ms;
} links[256][256];
static struct {
  Frame *head, *tail;
} buckets[BUCKET_COUNT];

static long get_time_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static int open_socket(const char *prefix, int index) {
  char interface[32];
  snprintf(interface, sizeof interface, "%s%d", prefix, index);
  int descriptor = socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0), is_enabled = 1, buffer_bytes = 16 << 20;
  // The header of 10 bytes preserves the state of checksum offloading.
  setsockopt(descriptor, SOL_PACKET, PACKET_VNET_HDR, &is_enabled, sizeof(int));
  setsockopt(descriptor, SOL_PACKET, PACKET_IGNORE_OUTGOING, &is_enabled, sizeof(int));
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof(int));
  setsockopt(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof(int));
  struct sockaddr_ll address = {
      .sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = if_nametoindex(interface)};
  if (bind(descriptor, (struct sockaddr *)&address, sizeof address) != 0) exit(2);
  return descriptor;
}

static void read_settings(void) {
  static char line[64];
  static size_t length;
  char bytes[4096];
  int byte_count = read(0, bytes, sizeof bytes), source, target, delay_ms, jitter_ms, loss_percent;
  if (byte_count <= 0) exit(0);
  for (int index = 0; index < byte_count; index++) {
    if ((line[length++] = bytes[index]) != '\n') continue;
    line[length] = 0, length = 0;
    if (sscanf(line, "%d %d %d %d %d", &source, &target, &delay_ms, &jitter_ms, &loss_percent) != 5) exit(2);
    links[source][target].delay_ms = delay_ms, links[source][target].jitter_ms = jitter_ms;
    links[source][target].loss_percent = loss_percent;
  }
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2 || atoi(arguments[1]) > MAX_NODES) return 2;
  int socket_count = 2 * atoi(arguments[1]), queued_count = 0;
  struct pollfd descriptors[2 * MAX_NODES + 1] = {0};
  for (int index = 0; index < socket_count; index++)
    descriptors[index] = (struct pollfd){open_socket(index % 2 ? "out" : "port", index / 2), POLLIN, 0};
  descriptors[socket_count].events = POLLIN;
  srand48(get_time_ms());
  static unsigned char buffer[70000];
  for (long sent_ms = get_time_ms();;) {
    poll(descriptors, socket_count + 1, queued_count ? 1 : -1);
    if (descriptors[socket_count].revents) read_settings();
    long now_ms = get_time_ms();
    for (; sent_ms < now_ms; sent_ms++)
      for (Frame *frame; (frame = buckets[(sent_ms + 1) % BUCKET_COUNT].head); free(frame), queued_count--) {
        send(frame->output, frame->bytes, frame->byte_count, 0);
        buckets[(sent_ms + 1) % BUCKET_COUNT].head = frame->next;
      }
    for (int index = 0; index < socket_count; index++)
      for (int byte_count; descriptors[index].revents && (byte_count = recv(descriptors[index].fd, buffer, sizeof buffer, 0)) > 0;) {
        int output = descriptors[index ^ 1].fd, source = buffer[10 + 14 + 15], target = buffer[10 + 14 + 19];
        // A frame between two nodes passes twice, and is shaped when it leaves its source.
        if (buffer[22] != 8 || buffer[23] != 0 || (index % 2 && source < FIRST_CLIENT)) source = target = 0;
        __auto_type link = &links[source][target];
        if (drand48() * 100 < link->loss_percent) continue;
        long due_ms = now_ms + link->delay_ms + (long)(drand48() * link->jitter_ms);
        due_ms = link->last_due_ms = due_ms > link->last_due_ms ? due_ms : link->last_due_ms;
        if (due_ms <= now_ms) {
          send(output, buffer, byte_count, 0);
          continue;
        }
        Frame *frame = malloc(sizeof *frame + byte_count);
        *frame = (Frame){NULL, output, byte_count};
        memcpy(frame->bytes, buffer, byte_count);
        __auto_type bucket = &buckets[due_ms % BUCKET_COUNT];
        *(bucket->head ? &bucket->tail->next : &bucket->head) = frame;
        bucket->tail = frame, queued_count++;
      }
  }
}
