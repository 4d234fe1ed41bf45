;; A program for tests. Record 0 holds 64-bit integers: a balance, the counts of ticks and of inputs,
;; the last tick's number, the last random seed, and a mode for ticks.
;;
;; Input "l" loops forever, "t" makes all later ticks trap, "f" finishes and credits the balance to
;; "winner", "c" creates "m/unit/1", "d" deletes the last record, and "r" releases record 1.
;; The reply is the caller's slot.
(module
  (import "leasehold_v1" "reply" (func $reply (param i32 i32)))
  (import "leasehold_v1" "finish" (func $finish (param i32 i32)))
  (import "leasehold_v1" "add_credit" (func $add_credit (param i32 i32 i32 i64)))
  (import "leasehold_v1" "create_record" (func $create_record (param i32 i32 i32 i32)))
  (import "leasehold_v1" "release_key" (func $release_key (param i32)))
  (import "leasehold_v1" "panic" (func $panic (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 100) "winner")
  (data (i32.const 110) "broken tick")
  (data (i32.const 130) "m/unit/1")

  (func $increment (param $address i32)
    (i64.store (local.get $address) (i64.add (i64.load (local.get $address)) (i64.const 1))))

  (func (export "leasehold_call_v1") (param $frame i32) (local $input i32) (local $length i32)
    ;; The value moves to address 0, and is padded to 48 bytes.
    (if (i32.ne (local.tee $length (i32.load offset=52 (local.get $frame))) (i32.const -1))
      (then (memory.copy (i32.const 0) (i32.load offset=48 (local.get $frame)) (local.get $length))))
    (i32.store offset=48 (local.get $frame) (i32.const 0))
    (i32.store offset=52 (local.get $frame) (i32.const 48))
    (i64.store (i32.const 32) (i64.load offset=8 (local.get $frame)))
    (if (i32.eq (i32.load offset=32 (local.get $frame)) (i32.const -1))
      (then
        (call $increment (i32.const 8))
        (i64.store (i32.const 24) (i64.load offset=16 (local.get $frame)))
        (if (i32.load (i32.const 40)) (then (call $panic (i32.const 110) (i32.const 11))))
        return))
    (call $increment (i32.const 16))
    (call $reply (i32.add (local.get $frame) (i32.const 32)) (i32.const 1))
    (local.set $input (i32.load8_u (i32.load offset=40 (local.get $frame))))
    (loop $again (br_if $again (i32.eq (local.get $input) (i32.const 0x6c))))
    (if (i32.eq (local.get $input) (i32.const 0x74)) (then (call $increment (i32.const 40))))
    (if (i32.eq (local.get $input) (i32.const 0x66))
      (then
        (call $add_credit (i32.const 0) (i32.const 100) (i32.const 6) (i64.load (i32.const 0)))
        (call $finish (i32.const 100) (i32.const 6))))
    (if (i32.eq (local.get $input) (i32.const 0x63))
      (then (call $create_record (i32.const 130) (i32.const 8) (i32.const 100) (i32.const 6))))
    (if (i32.eq (local.get $input) (i32.const 0x64))
      (then
        (i32.store offset=44
          (i32.add (local.get $frame) (i32.shl (i32.load offset=36 (local.get $frame)) (i32.const 3)))
          (i32.const -1))))
    (if (i32.eq (local.get $input) (i32.const 0x72)) (then (call $release_key (i32.const 1))))))
