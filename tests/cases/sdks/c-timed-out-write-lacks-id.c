// Each thread pays 1 into new records with `leasehold_call("write")`. As c-sdk.md allows, it repeats a call whose
// `outcome_unknown` has no transaction ID, and prints its key. All threads stop after the first repetition.
// Usage: PROGRAM PROFILE SECONDS THREAD_COUNT MIN_TIMEOUT_MS
#include <leasehold.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { MAX_THREAD_COUNT = 256, LONG_TIMEOUT_MS = 30000, BLOCK_TIME_MS = 400 };

static LeaseholdClient *client;
static time_t deadline;
static uint32_t min_timeout_ms;
static _Atomic unsigned write_count, timeout_count, repetition_count;

static const LeaseholdEvent *write_payment(const char *key, uint32_t timeout_ms) {
  LeaseholdValue *transaction = leasehold_create_transaction();
  leasehold_append_add(transaction, key, 0, 1);
  return leasehold_call(client, 0, "write", leasehold_build_map("transaction", transaction, NULL), timeout_ms);
}

static void *run_payments(void *argument) {
  unsigned seed = (unsigned)(size_t)argument;
  while (time(NULL) < deadline && repetition_count == 0) {
    char key[32];
    snprintf(key, sizeof key, "payment/%u", write_count++);
    const LeaseholdValue *error = write_payment(key, min_timeout_ms + rand_r(&seed) % BLOCK_TIME_MS)->value;
    if (strcmp(leasehold_get_text(leasehold_get_field(error, "code")), "outcome_unknown") != 0) continue;
    timeout_count++;
    if (*leasehold_get_text(leasehold_get_field(error, "transaction_id"))) continue;
    printf("%s: %s\n", key, leasehold_get_text(leasehold_get_field(error, "message")));
    repetition_count++;
    write_payment(key, LONG_TIMEOUT_MS);
  }
  return NULL;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 5 || atoi(arguments[3]) > MAX_THREAD_COUNT) return 2;
  client = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(arguments[1]), NULL));
  if (write_payment("first", LONG_TIMEOUT_MS)->kind != LEASEHOLD_EVENT_KIND_RESULT) return 2;
  deadline = time(NULL) + atoi(arguments[2]);
  min_timeout_ms = atoi(arguments[4]);
  pthread_t threads[MAX_THREAD_COUNT];
  size_t thread_count = atoi(arguments[3]);
  for (size_t index = 0; index < thread_count; index++)
    pthread_create(&threads[index], NULL, run_payments, (void *)index);
  for (size_t index = 0; index < thread_count; index++) pthread_join(threads[index], NULL);
  printf("%u writes, %u timeouts\n", write_count, timeout_count);
  return 0;
}
