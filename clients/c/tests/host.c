// A host process with the default signal dispositions. Its first argument selects a case.

#include <assert.h>
#include <netdb.h>
#include <semaphore.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "leasehold.h"

static sem_t lookup_started;
static LeaseholdClient *client;

// Replaces the system's resolver with one that never answers, so no case opens a connection.
int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints,
                struct addrinfo **result) {
  (void)host, (void)port, (void)hints, (void)result;
  sem_post(&lookup_started);
  for (;;) pause();
}

static LeaseholdValue *create_text(const char *text) {
  return leasehold_create_text(text, strlen(text));
}

static int has_code(const LeaseholdValue *error, const char *code) {
  return strcmp(leasehold_get_text(leasehold_get_field(error, "code")), code) == 0;
}

// Returns once both kinds of the library's threads run.
static void start_lookup(void) {
  LeaseholdValue *options = leasehold_create_map(), *voters = leasehold_create_list();
  leasehold_append_item(voters, create_text("localhost:1"));
  leasehold_set_field(options, "voters", voters);
  leasehold_set_field(options, "chain_id", create_text("0101010101010101"));
  assert((client = leasehold_create_client(options)));
  leasehold_start_call(client, 0, "get_height", NULL);
  sem_wait(&lookup_started);
}

static void use_null_client(void) {
  assert(!leasehold_create_client(NULL));
  assert(leasehold_start_call(NULL, 0, "get_height", leasehold_create_map()) == 0);
  assert(has_code(leasehold_get_last_error(), "invalid"));
  assert(has_code(leasehold_call(NULL, 0, "get_height", NULL, 1000)->value, "invalid"));
  assert(leasehold_submit(NULL, 1, NULL, 0, NULL, 0) == 0);
  assert(!leasehold_poll_event(NULL, 1000));
  assert(leasehold_get_length(leasehold_take_output(NULL, 1)) == 0);
  leasehold_set_time(NULL, 1);
  leasehold_handle_timeout(NULL);
  leasehold_has_background_work(NULL);
  leasehold_handle_input(NULL, 1, NULL, 0);
  leasehold_handle_disconnect(NULL, 1, NULL);
  leasehold_release(NULL, 1);
  leasehold_free_client(NULL);
  assert(leasehold_wait_for_freed_clients(0));
}

static void wait_for_signal(void) {
  sigset_t signals;
  int number;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  kill(getpid(), SIGTERM);
  sigwait(&signals, &number);
}

static void use_client(void) {
  assert(has_code(leasehold_call(client, 0, "no_such_method", NULL, 0)->value, "invalid"));
  assert(leasehold_submit(client, 99, NULL, 0, NULL, 0) == 0);
  assert(has_code(leasehold_get_last_error(), "invalid"));
}

static void use_and_free_client(void) {
  use_client();
  leasehold_free_client(client);
}

int main(int argument_count, char **arguments) {
  assert(argument_count == 2);
  alarm(60);
  sem_init(&lookup_started, 0, 0);
  if (strcmp(arguments[1], "null") == 0) {
    use_null_client();
    return 0;
  }
  start_lookup();
  if (strcmp(arguments[1], "free") == 0) leasehold_free_client(client);
  if (strcmp(arguments[1], "signal") == 0) wait_for_signal();
  if (strcmp(arguments[1], "exit") == 0) {
    use_client();
    atexit(use_and_free_client);
  }
  return 0;
}
