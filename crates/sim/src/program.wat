;; The workload's program. Record 0 has the match's marks, and record 1 is a `TimerRecord`.
;; Each module adds the global `$id`.
(module
  (import "leasehold_v1" "find_key" (func $find_key (param i32 i32) (result i32)))
  (import "leasehold_v1" "reject" (func $reject (param i32 i32)))
  (import "leasehold_v1" "send_message" (func $send_message (param i64 i32 i32 i32)))
  (import "leasehold_v1" "get_connected_slots" (func $get_connected_slots (result i64)))
  (memory (export "memory") 1)

  ;; Returns the address of a record's entry in the frame's table.
  (func $get_entry (param $frame i32) (param $index i32) (result i32)
    (i32.add (i32.add (local.get $frame) (i32.const 48)) (i32.shl (local.get $index) (i32.const 3))))

  (func $add_integer (param $address i32) (param $addend i64)
    (i64.store (local.get $address) (i64.add (i64.load (local.get $address)) (local.get $addend))))

  (func $handle_tick (param $frame i32)
    (local $entry i32) (local $length i32) (local $number i64)
    (local.set $entry (call $get_entry (local.get $frame) (i32.const 1)))
    (local.set $length (i32.load offset=4 (local.get $entry)))
    (local.set $number (i64.load offset=16 (local.get $frame)))
    ;; The new value is built at address 0.
    (memory.copy (i32.const 0) (i32.load (local.get $entry)) (local.get $length))
    ;; A `first_trap` of 0 wraps to the greatest integer.
    (if (i64.gt_u (local.get $number) (i64.sub (i64.load (i32.const 16)) (i64.const 1)))
      (then unreachable))
    (call $add_integer (i32.const 0) (i64.load32_u offset=24 (local.get $frame)))
    (i64.store (i32.const 8) (local.get $number))
    (memory.fill (local.get $length) (i32.wrap_i64 (local.get $number)) (i32.load (i32.const 24)))
    (local.set $length (i32.add (local.get $length) (i32.load (i32.const 24))))
    (if (i32.gt_u (local.get $length) (i32.load (i32.const 32)))
      (then (local.set $length (i32.const 72))))
    (i32.store (local.get $entry) (i32.const 0))
    (i32.store offset=4 (local.get $entry) (local.get $length)))

  ;; Runs the transfer that `encode_call` describes.
  (func $handle_input (param $frame i32)
    (local $input i32) (local $source i32) (local $target i32) (local $amount i64)
    (local.set $input (i32.load offset=40 (local.get $frame)))
    (local.set $amount (i64.load offset=16 (local.get $input)))
    (if (i64.eqz (i64.and (call $get_connected_slots) (call $get_slot_bit (local.get $frame))))
      (then (call $count_misfit (local.get $frame))))
    ;; The mark comes first, so that a rejection must undo it.
    (call $add_integer
      (i32.add (i32.load offset=48 (local.get $frame)) (i32.load (local.get $input)))
      (i64.load offset=8 (local.get $input)))
    (local.set $source (call $find_key (i32.add (local.get $input) (i32.const 24)) (i32.const 10)))
    (local.set $target (call $find_key (i32.add (local.get $input) (i32.const 34)) (i32.const 10)))
    (block $invalid
      (br_if $invalid (i32.lt_s (i32.or (local.get $source) (local.get $target)) (i32.const 0)))
      (local.set $source (i32.load (call $get_entry (local.get $frame) (local.get $source))))
      (local.set $target (i32.load (call $get_entry (local.get $frame) (local.get $target))))
      (br_if $invalid (i64.lt_u (i64.load (local.get $source)) (local.get $amount)))
      (call $add_integer (local.get $source) (i64.sub (i64.const 0) (local.get $amount)))
      (call $add_integer (local.get $target) (local.get $amount))
      return)
    (call $reject (i32.add (local.get $input) (i32.const 24)) (i32.const 20)))

  (func $get_timer (param $frame i32) (result i32)
    (i32.load (call $get_entry (local.get $frame) (i32.const 1))))

  (func $count_misfit (param $frame i32)
    (call $add_integer (i32.add (call $get_timer (local.get $frame)) (i32.const 56)) (i64.const 1)))

  (func $owns_state (param $frame i32) (result i32)
    (i64.eq (i64.load offset=40 (call $get_timer (local.get $frame))) (global.get $id)))

  (func $get_slot_bit (param $frame i32) (result i64)
    (i64.shl (i64.const 1) (i64.load32_u offset=32 (local.get $frame))))

  ;; Sends the call's sequence to everyone.
  (func $announce_call (param $frame i32)
    (call $send_message (i64.const -1) (i32.const 1) (local.get $frame) (i32.const 8)))

  ;; Keeps a copy of the view. The handlers of slot 2 trap, which must undo that and their message.
  (func (export "leasehold_presence_v1") (param $frame i32)
    (local $timer i32) (local $bit i64)
    (local.set $timer (call $get_timer (local.get $frame)))
    (local.set $bit (call $get_slot_bit (local.get $frame)))
    (call $announce_call (local.get $frame))
    (if (i32.or
          (i32.eqz (call $owns_state (local.get $frame)))
          (i32.ne
            (i64.eqz (i64.and (i64.load offset=64 (local.get $timer)) (local.get $bit)))
            (i32.load8_u (i32.load offset=40 (local.get $frame)))))
      (then (call $count_misfit (local.get $frame))))
    (i64.store offset=64 (local.get $timer) (i64.xor (i64.load offset=64 (local.get $timer)) (local.get $bit)))
    (if (i64.eq (local.get $bit) (i64.const 4)) (then unreachable)))

  ;; The ID comes first, so that a trap must undo it.
  (func (export "leasehold_upgrade_v1") (param $frame i32)
    (if (call $owns_state (local.get $frame)) (then (call $count_misfit (local.get $frame))))
    (i64.store offset=40 (call $get_timer (local.get $frame)) (global.get $id))
    (if (i64.eq (i64.load offset=48 (call $get_timer (local.get $frame))) (global.get $id))
      (then unreachable)))

  (func (export "leasehold_call_v1") (param $frame i32)
    ;; Every input and every fourth tick, before either can fail.
    (if (i64.eqz (i64.and (i64.load offset=16 (local.get $frame)) (i64.const 3)))
      (then (call $announce_call (local.get $frame))))
    (if (i32.eqz (call $owns_state (local.get $frame)))
      (then (call $count_misfit (local.get $frame))))
    (if (i64.eqz (i64.load offset=16 (local.get $frame)))
      (then (call $handle_input (local.get $frame)))
      (else (call $handle_tick (local.get $frame))))))
