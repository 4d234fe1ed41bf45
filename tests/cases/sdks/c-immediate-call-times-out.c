// Calls `acknowledge_rollback` with a timeout of 0, while another thread keeps READ_COUNT handle reads pending.
// Usage: PROGRAM PROFILE DURATION_S READ_COUNT. Prints the number of calls and of failures.
#define _POSIX_C_SOURCE 200809L
#include <leasehold.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static LeaseholdClient *client;
static uint64_t handle;
static atomic_bool is_stopping;

static void *repeat_reads(void *argument) {
  while (!is_stopping) {
    const LeaseholdEvent *event = leasehold_poll_event(client, 100);
    if (event && event->kind <= LEASEHOLD_EVENT_KIND_ERROR) leasehold_start_call(client, handle, "read", NULL);
  }
  return argument;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4) return 2;
  client = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(arguments[1]), NULL));
  const char *keys[] = {"board"};
  const LeaseholdEvent *event = leasehold_call(client, 0, "delegate",
      leasehold_build_map("name", leasehold_create_string("match/1"), "keys", leasehold_create_strings(keys, 1), NULL), 30000);
  if (event->kind != LEASEHOLD_EVENT_KIND_RESULT) return 2;
  handle = leasehold_get_integer(event->value);
  for (int index = 0; index < atoi(arguments[3]); index++) leasehold_start_call(client, handle, "read", NULL);
  pthread_t thread;
  pthread_create(&thread, NULL, repeat_reads, NULL);
  long call_count = 0, failure_count = 0;
  for (time_t deadline = time(NULL) + atoi(arguments[2]); time(NULL) < deadline && !failure_count; call_count++) {
    event = leasehold_call(client, handle, "acknowledge_rollback", NULL, 0);
    if (event->kind == LEASEHOLD_EVENT_KIND_ERROR && failure_count++ < 3)
      printf("%s\n", leasehold_get_text(leasehold_get_field(event->value, "message")));
  }
  is_stopping = true;
  pthread_join(thread, NULL);
  printf("%ld %ld\n", call_count, failure_count);
  leasehold_free_client(client);
  return 0;
}
