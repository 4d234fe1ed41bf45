// The C ABI of the Leasehold SDK. docs/reference/c-sdk.md lists its methods and notices.
//
// A pointer to an object must come from this library and not have been freed, a pointer with a length
// must have that many readable bytes, and a string without a length must end with a zero. A function
// that reads a value accepts NULL as the null value, and returns 0 or NULL for a value of another kind,
// so calls can be nested. A client may be used from any thread. With a NULL client, a function fails
// with the error `invalid`, or does nothing.

#pragma once

// Generated from crates/client-ffi. To update it: UPDATE_HEADER=1 cargo test -p leasehold-ffi

#include <stdarg.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

// The comments name the fields of the event that each kind uses.
enum LeaseholdEventKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // Call `id` succeeded with `value`.
  LEASEHOLD_EVENT_KIND_RESULT,
  // Call `id` failed with the error `value`.
  LEASEHOLD_EVENT_KIND_ERROR,
  // The executor applied the transactions of handle `id` from `first` to `last`, in `delegation`.
  // The last has `sequence`, and theirs are consecutive. Unless `is_sequence_exact`, their
  // acknowledgements were lost, and `sequence` is only an upper bound for each.
  LEASEHOLD_EVENT_KIND_APPLIED,
  // Block `height` has the checkpoint of `delegation` at `sequence`. It includes every
  // transaction of handle `id` up to `last` that has not failed.
  LEASEHOLD_EVENT_KIND_COMMITTED,
  // The transactions of handle `id` from `first` to `last` that had no outcome yet were rejected
  // or rolled back, with the error `value`.
  LEASEHOLD_EVENT_KIND_FAILED,
  // Any other event of handle `id`. The field `type` of `value` names it.
  LEASEHOLD_EVENT_KIND_NOTICE,
  // A hosted client needs connection `id`. `value` is the index of a ledger node, or the address
  // of an executor.
  LEASEHOLD_EVENT_KIND_CONNECT,
  // Connection `id` of a hosted client has output.
  LEASEHOLD_EVENT_KIND_TRANSMIT,
  // A hosted client no longer needs connection `id`.
  LEASEHOLD_EVENT_KIND_DISCONNECT,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum LeaseholdEventKind LeaseholdEventKind;
#else
typedef uint32_t LeaseholdEventKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

enum LeaseholdValueKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  LEASEHOLD_VALUE_KIND_NULL,
  LEASEHOLD_VALUE_KIND_BOOLEAN,
  // A counter or an identifier, which a double represents exactly.
  LEASEHOLD_VALUE_KIND_INTEGER,
  // An integer that can use all 64 bits.
  LEASEHOLD_VALUE_KIND_AMOUNT,
  LEASEHOLD_VALUE_KIND_TEXT,
  LEASEHOLD_VALUE_KIND_BYTES,
  LEASEHOLD_VALUE_KIND_LIST,
  LEASEHOLD_VALUE_KIND_MAP,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum LeaseholdValueKind LeaseholdValueKind;
#else
typedef uint32_t LeaseholdValueKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// The first byte of an encoded operation. The comments describe the operation's value.
enum LeaseholdOperationKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint8_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // The bytes to write at the offset.
  LEASEHOLD_OPERATION_KIND_PATCH,
  // The record's new value.
  LEASEHOLD_OPERATION_KIND_PUT,
  LEASEHOLD_OPERATION_KIND_DELETE,
  // A signed 64-bit delta.
  LEASEHOLD_OPERATION_KIND_ADD,
  // A 64-bit amount, the target's 32-bit offset, and the target's key.
  LEASEHOLD_OPERATION_KIND_TRANSFER,
  // The expected value.
  LEASEHOLD_OPERATION_KIND_EXPECT_VALUE,
  // The expected version, as text.
  LEASEHOLD_OPERATION_KIND_EXPECT_VERSION,
  LEASEHOLD_OPERATION_KIND_EXPECT_ABSENT,
  // A 64-bit amount, and the target's key.
  LEASEHOLD_OPERATION_KIND_CREDIT,
  // Takes the key out of the delegation after the last operation.
  LEASEHOLD_OPERATION_KIND_RELEASE,
  // The input for the delegation's program. The key is empty, and the transaction has no other
  // operation. The notice `replied` carries the program's reply.
  LEASEHOLD_OPERATION_KIND_CALL = 126,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum LeaseholdOperationKind LeaseholdOperationKind;
#else
typedef uint8_t LeaseholdOperationKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// A set of connections to one deployment, with its calls, handles and streams.
typedef struct LeaseholdClient LeaseholdClient;

// A node of a value tree.
typedef struct LeaseholdValue LeaseholdValue;

typedef struct LeaseholdEvent {
  LeaseholdEventKind kind;
  bool is_sequence_exact;
  uint64_t id;
  uint64_t first;
  uint64_t last;
  uint64_t delegation;
  uint64_t sequence;
  uint64_t height;
  // Null if the kind has no value.
  struct LeaseholdValue *value;
} LeaseholdEvent;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Returns the error of the last function that failed on this thread, until the next one fails.
const struct LeaseholdValue *leasehold_get_last_error(void);

// Removes that error, and returns it for the caller to free. It is the null value if it has been taken.
struct LeaseholdValue *leasehold_take_last_error(void);

// Releases the slots of the client's handles and closes its connections. Its delegations stay
// active. No other thread may be using it. It does not wait for the network: a thread abandons the
// matches of its cancelled `delegate` calls afterwards, which `leasehold_wait_for_freed_clients` awaits.
void leasehold_free_client(struct LeaseholdClient *client);

// Starts `method` on `target`, which is a handle, a stream, or 0 for the client. It takes
// ownership of `input`, a map of the arguments or null. Returns the call's ID, which also names the
// handle or the stream that the call creates. The result is an event. Returns 0 if `client` is null.
uint64_t leasehold_start_call(const struct LeaseholdClient *client,
                              uint64_t target,
                              const char *method,
                              struct LeaseholdValue *input);

// As `leasehold_start_call`, but waits for the result and returns it, valid as long as an event of
// `leasehold_poll_event`. After `timeout_ms` it cancels the call, and returns the error
// `outcome_unknown`, with the `transaction_id` of a ledger transaction that is unanswered. A `write`
// that cannot take effect is refused instead. A method that needs no I/O also completes with a timeout of 0.
const struct LeaseholdEvent *leasehold_call(const struct LeaseholdClient *client,
                                            uint64_t target,
                                            const char *method,
                                            struct LeaseholdValue *input,
                                            uint32_t timeout_ms);

// As `leasehold_call` with a timeout of 0, but the thread's last event stays valid, so a finalizer
// may call it while that is being read. Returns a map with the `result` or the `error`, which the
// caller frees.
struct LeaseholdValue *leasehold_call_reentrant(const struct LeaseholdClient *client,
                                                uint64_t target,
                                                const char *method,
                                                struct LeaseholdValue *input);

// Cancels call `id`, or frees the handle or the stream that it created. A cancelled request may
// still take effect. A freed handle releases its slot, and leaves its delegation active.
void leasehold_release(const struct LeaseholdClient *client, uint64_t id);

// Submits a transaction on `handle`. With a `result` that is not null, the transaction also
// finishes the delegation. Returns its number, which counts from 1 on each handle, or 0 after an
// error. One `Committed` or `Failed` event gives its outcome.
//
// `operations` is a sequence of: a `LeaseholdOperationKind` in one byte; an offset, a value's length
// and a key's length, each in four little-endian bytes; the value; and the key.
uint64_t leasehold_submit(const struct LeaseholdClient *client,
                          uint64_t handle,
                          const uint8_t *operations,
                          size_t operations_length,
                          const uint8_t *result,
                          size_t result_length);

// Returns the next event, or null after `timeout_ms`, which is 0 in a game's main loop. The event
// and its value are valid until this thread receives another event.
const struct LeaseholdEvent *leasehold_poll_event(const struct LeaseholdClient *client,
                                                  uint32_t timeout_ms);

// Creates a client that does no I/O. `now_ms` is a reading of a monotonic clock. It takes ownership
// of `options`, a map with `chain_id`, `node_count`, a `seed` of 32 random bytes, and optionally
// `key`, `token`, `timeout_ms`, the `archive_count` of further nodes, and the addresses of `relays`.
// With `has_proxy`, each connection to one of the `node_count` nodes may reach any, and an address may
// be a path under the proxy's URL. Returns null after an error.
struct LeaseholdClient *leasehold_create_hosted_client(struct LeaseholdValue *options,
                                                       double now_ms);

// Advances a hosted client's clock. Call it before a call, a timeout, input or a disconnect.
void leasehold_set_time(const struct LeaseholdClient *client, double now_ms);

// Runs a hosted client's timers. Returns the milliseconds after which to call it again.
uint32_t leasehold_handle_timeout(const struct LeaseholdClient *client);

// Returns whether a hosted client needs its timer although it has no call, handle or connection.
bool leasehold_has_background_work(const struct LeaseholdClient *client);

// Passes on the next bytes that `connection` received.
void leasehold_handle_input(const struct LeaseholdClient *client,
                            uint64_t connection,
                            const uint8_t *data,
                            size_t length);

// Reports that `connection` failed to open, or ended. Errors quote `reason`.
void leasehold_handle_disconnect(const struct LeaseholdClient *client,
                                 uint64_t connection,
                                 const char *reason);

// Returns the bytes to write to `connection`, until this thread calls it again. They are whole
// frames, each a payload after its length in four little-endian bytes.
const struct LeaseholdValue *leasehold_take_output(const struct LeaseholdClient *client,
                                                   uint64_t connection);

// Waits for up to `timeout_ms` until every freed client has abandoned the matches of its cancelled or
// failed `delegate` calls, and returns whether all have ended. One takes about 20 s, and gives up after
// 60 s. Call it before the process exits, or those matches keep their fees and locks.
bool leasehold_wait_for_freed_clients(uint32_t timeout_ms);

// Creates a client that does its I/O on one background thread. It takes ownership of `options`, a
// map with the path of a `profile`. Instead, it may have a profile's `chain_id` and its `url` or
// `voters`, optionally with `replicas`, `archives` and `relays`, and the path of its `ca` or that
// file's text as `ca_pem`. `key`, `token` and `timeout_ms` are optional with both. Returns null
// after an error.
struct LeaseholdClient *leasehold_create_client(struct LeaseholdValue *options);

// Returns an empty transaction, for the `leasehold_append_*` operations. It is a byte string.
struct LeaseholdValue *leasehold_create_transaction(void);

// Removes the operations and keeps the allocation.
void leasehold_clear_transaction(struct LeaseholdValue *transaction);

void leasehold_append_put(struct LeaseholdValue *transaction,
                          const char *key,
                          const uint8_t *value,
                          size_t length);

// Overwrites bytes inside an existing record.
void leasehold_append_patch(struct LeaseholdValue *transaction,
                            const char *key,
                            uint32_t offset,
                            const uint8_t *bytes,
                            size_t length);

void leasehold_append_delete(struct LeaseholdValue *transaction, const char *key);

// Adds to the unsigned, 64-bit, little-endian integer at `offset`. An absent record counts as 0.
// Fails the transaction if the result is negative or overflows.
void leasehold_append_add(struct LeaseholdValue *transaction,
                          const char *key,
                          uint32_t offset,
                          int64_t delta);

// Moves `amount` between two integers. Fails the transaction if the source has less.
void leasehold_append_transfer(struct LeaseholdValue *transaction,
                               const char *source,
                               uint32_t source_offset,
                               const char *target,
                               uint32_t target_offset,
                               uint64_t amount);

// Moves `amount` to a record that may be locked or outside the delegation: the ledger holds the
// credit until `target` is free. On an executor, only the owner's finish may have one.
void leasehold_append_credit(struct LeaseholdValue *transaction,
                             const char *source,
                             const char *target,
                             uint64_t amount);

void leasehold_append_expect_value(struct LeaseholdValue *transaction,
                                   const char *key,
                                   const uint8_t *value,
                                   size_t length);

// `version` is an item of the `versions` of a read.
void leasehold_append_expect_version(struct LeaseholdValue *transaction,
                                     const char *key,
                                     const char *version);

void leasehold_append_expect_absent(struct LeaseholdValue *transaction, const char *key);

// Takes `key` out of the delegation after the last operation. The commit unlocks it.
void leasehold_append_release(struct LeaseholdValue *transaction, const char *key);

// Passes `input` to the delegation's program. It must be the transaction's only operation.
void leasehold_append_call(struct LeaseholdValue *transaction, const uint8_t *input, size_t length);

struct LeaseholdValue *leasehold_create_boolean(bool boolean);

struct LeaseholdValue *leasehold_create_integer(uint64_t integer);

// Copies `length` bytes of UTF-8.
struct LeaseholdValue *leasehold_create_text(const char *text, size_t length);

// Copies `length` bytes.
struct LeaseholdValue *leasehold_create_bytes(const uint8_t *data, size_t length);

struct LeaseholdValue *leasehold_create_list(void);

struct LeaseholdValue *leasehold_create_map(void);

// Appends `item` to `list`, which then owns it.
void leasehold_append_item(struct LeaseholdValue *list, struct LeaseholdValue *item);

// Adds or replaces the field `name` of `map`, which then owns `item`.
void leasehold_set_field(struct LeaseholdValue *map, const char *name, struct LeaseholdValue *item);

// Frees a tree that no other value or call owns.
void leasehold_free_value(struct LeaseholdValue *value);

LeaseholdValueKind leasehold_get_kind(const struct LeaseholdValue *value);

// Returns an integer or an amount, or 1 for true.
uint64_t leasehold_get_integer(const struct LeaseholdValue *value);

// Returns the contents of a byte string or of a text.
const uint8_t *leasehold_get_bytes(const struct LeaseholdValue *value);

// Returns a text with a terminating zero, or an empty string for a value of another kind.
const char *leasehold_get_text(const struct LeaseholdValue *value);

// Returns the number of bytes, items or fields.
size_t leasehold_get_length(const struct LeaseholdValue *value);

// Returns an item of a list, or the value of a map's field.
const struct LeaseholdValue *leasehold_get_item(const struct LeaseholdValue *value, size_t index);

// In a map that the library returned, the name stays valid for as long as the library is loaded.
const char *leasehold_get_field_name(const struct LeaseholdValue *map, size_t index);

const struct LeaseholdValue *leasehold_get_field(const struct LeaseholdValue *map,
                                                 const char *name);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

// Copies a string that ends with a zero.
static inline LeaseholdValue *leasehold_create_string(const char *text) {
  return leasehold_create_text(text, strlen(text));
}

// Returns a list of `count` strings.
static inline LeaseholdValue *leasehold_create_strings(const char *const *texts, size_t count) {
  LeaseholdValue *list = leasehold_create_list();
  for (size_t index = 0; index < count; index++)
    leasehold_append_item(list, leasehold_create_string(texts[index]));
  return list;
}

// Returns a map that owns the values. The arguments are pairs of a name and a value, and then NULL.
static inline LeaseholdValue *leasehold_build_map(const char *name, ...) {
  LeaseholdValue *map = leasehold_create_map();
  va_list arguments;
  va_start(arguments, name);
  for (; name; name = va_arg(arguments, const char *))
    leasehold_set_field(map, name, va_arg(arguments, LeaseholdValue *));
  va_end(arguments);
  return map;
}

// Returns the bytes of record `key` in the result of a read or in a state, or NULL without that key.
static inline const LeaseholdValue *leasehold_find_record(const LeaseholdValue *records,
                                                          const char *key) {
  const LeaseholdValue *keys = leasehold_get_field(records, "keys");
  for (size_t index = 0; index < leasehold_get_length(keys); index++) {
    const LeaseholdValue *item = leasehold_get_item(keys, index);
    // A key may contain a zero byte, at which strcmp stops.
    if (leasehold_get_length(item) == strlen(key) && strcmp(leasehold_get_text(item), key) == 0)
      return leasehold_get_item(leasehold_get_field(records, "values"), index);
  }
  return NULL;
}

// Calls `leasehold_submit` with a transaction of `leasehold_create_transaction`, which the caller keeps.
static inline uint64_t leasehold_submit_transaction(const LeaseholdClient *client, uint64_t handle,
                                                    const LeaseholdValue *transaction) {
  return leasehold_submit(client, handle, leasehold_get_bytes(transaction),
                          leasehold_get_length(transaction), NULL, 0);
}
