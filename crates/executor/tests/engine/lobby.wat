;; Record 0 holds 64-bit integers: the view of presence in the last call, and the counts of connects
;; and of disconnects. The handlers of slot 3 trap, and those of slot 4 change nothing.
;;
;; Each handler sends its slot to everyone. An input goes as a message to slot 2 and the observers,
;; and is then rejected if it is "x".
(module
  (import "leasehold_v1" "send_message" (func $send_message (param i64 i32 i32 i32)))
  (import "leasehold_v1" "get_connected_slots" (func $get_connected_slots (result i64)))
  (import "leasehold_v1" "reject" (func $reject (param i32 i32)))
  (memory (export "memory") 1)

  ;; The value moves to address 0.
  (func $store_view (param $frame i32)
    (if (i32.ne (i32.load offset=52 (local.get $frame)) (i32.const -1))
      (then (memory.copy (i32.const 0) (i32.load offset=48 (local.get $frame)) (i32.const 24))))
    (i32.store offset=48 (local.get $frame) (i32.const 0))
    (i32.store offset=52 (local.get $frame) (i32.const 24))
    (i64.store (i32.const 0) (call $get_connected_slots)))

  (func (export "leasehold_presence_v1") (param $frame i32) (local $slot i32) (local $count i32)
    (local.set $slot (i32.load offset=32 (local.get $frame)))
    (call $send_message (i64.const -1) (i32.const 1) (i32.add (local.get $frame) (i32.const 32)) (i32.const 1))
    (if (i32.eq (local.get $slot) (i32.const 4)) (then return))
    (call $store_view (local.get $frame))
    (local.set $count
      (select (i32.const 8) (i32.const 16) (i32.load8_u (i32.load offset=40 (local.get $frame)))))
    (i64.store (local.get $count) (i64.add (i64.load (local.get $count)) (i64.const 1)))
    (if (i32.eq (local.get $slot) (i32.const 3)) (then unreachable)))

  (func (export "leasehold_call_v1") (param $frame i32) (local $input i32)
    (local.set $input (i32.load offset=40 (local.get $frame)))
    (call $store_view (local.get $frame))
    (call $send_message (i64.const 4) (i32.const 1) (local.get $input) (i32.load offset=44 (local.get $frame)))
    (if (i32.eq (i32.load8_u (local.get $input)) (i32.const 0x78))
      (then (call $reject (local.get $input) (i32.const 1))))))
