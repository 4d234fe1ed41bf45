//! What a scope allows, and which token options are refused.

use leasehold_protocol::*;

const KEYS: [&str; 5] = ["wallet", "pool", "unit/1", "unit/2", "world"];
const MAX_VALUE_BYTES: usize = 80_000;

fn create_keys() -> KeyList {
    KeyList::new(KEYS).unwrap()
}

/// Returns the code of the refusal, for records with the given `lengths`.
fn find_refusal(
    options: &TokenOptions,
    lengths: [Option<usize>; 5],
    operations: &[Operation<'_>],
) -> Option<&'static str> {
    let (keys, mut encoding) = (create_keys(), Vec::new());
    operations.iter().for_each(|operation| operation.encode(&mut encoding));
    let records: RecordSet = lengths.into_iter().map(|length| Some(vec![0; length?])).collect();
    let scope = options.to_scope().unwrap().resolve_keys(&keys);
    let result =
        scope.check_transaction(&encoding, &records, &KeyTable::new(keys), MAX_VALUE_BYTES, &mut 0);
    result.err().map(|error| error.get_code())
}

fn create_transfer(source: (RecordIndex, u32), target: (RecordIndex, u32)) -> Operation<'static> {
    let ((record, offset), (target, target_offset)) = (source, target);
    Operation::Transfer { record, offset, target, target_offset, amount: 1 }
}

#[test]
fn allows_each_operation_only_with_the_rule_that_lists_it() {
    let create_patch = |record, offset| Operation::Patch { record, offset, bytes: &[1; 4] };
    let create_add = |offset, delta| Operation::Add { record: 0, offset, delta };
    let cases = [
        (Rule::patch_at("wallet", 4..8), create_patch(0, 4)),
        (Rule::patch_at("wallet", 0..7), create_patch(0, 3)),
        (Rule::patch_at("wallet", 5..9), create_patch(0, 5)),
        (Rule::patch(KeySet::from_prefix("unit/")), create_patch(3, 9)),
        (Rule::patch("world"), create_patch(4, 0)),
        (Rule::put("wallet"), Operation::Put { record: 0, value: &[1; 16] }),
        (Rule::delete("wallet"), Operation::Delete { record: 0 }),
        (Rule::delete("pool"), Operation::Delete { record: 1 }),
        (Rule::increase("wallet"), create_add(0, 1)),
        (Rule::increase_at("wallet", 4), create_add(4, 1)),
        (Rule::decrease("wallet"), create_add(0, i64::MIN)),
        (Rule::transfer("wallet", "pool"), create_transfer((0, 0), (1, 0))),
        (Rule::transfer("pool", "wallet"), create_transfer((1, 0), (0, 0))),
        (Rule::transfer("wallet", "world"), create_transfer((0, 0), (4, 0))),
        (Rule::transfer_at("wallet", 0, "pool", 4), create_transfer((0, 0), (1, 4))),
        (Rule::transfer_at("wallet", 4, "pool", 0), create_transfer((0, 4), (1, 0))),
    ];
    for (rule, allowed) in &cases {
        let options = TokenOptions::from_rules([rule.clone()]);
        let guard = Operation::ExpectAbsent { record: 2 };
        for (_, operation) in &cases {
            let refusal = find_refusal(&options, [Some(16); 5], &[guard, *allowed, *operation]);
            let expected = (operation != allowed).then_some("unauthorized");
            assert_eq!(refusal, expected, "{rule:?} and {operation:?}");
        }
        let outside = Operation::Delete { record: 999 };
        assert_eq!(find_refusal(&options, [Some(16); 5], &[outside]), Some("unauthorized"));
    }
}

#[test]
fn limits_growth_to_max_bytes_and_keeps_a_reserve_for_the_owner() {
    let rules = [Rule::put(KeySet::from_prefix("unit/")), Rule::increase("wallet")];
    let options = TokenOptions { max_bytes: 100, ..TokenOptions::from_rules(rules) };
    let put = |record, length| Operation::Put { record, value: &[0; 200][..length] };
    let small = [None, None, Some(40), None, Some(1000)];
    let oversized = [None, None, Some(200), None, None];
    let full = [None, Some(10_000), Some(40), None, Some(59_955)];
    let cases = [
        (small, vec![put(3, 60)], true),
        (small, vec![put(3, 61)], false),
        (small, vec![put(2, 0), put(3, 200), put(3, 100)], true),
        (small, vec![put(2, 0), put(3, 100), put(2, 40)], false),
        (oversized, vec![put(2, 199)], true),
        (oversized, vec![put(3, 1)], false),
        (full, vec![put(3, 5)], true),
        (full, vec![put(3, 6)], false),
        (full, vec![Operation::Add { record: 0, offset: 0, delta: 1 }], false),
    ];
    for (lengths, operations, is_allowed) in cases {
        let expected = (!is_allowed).then_some("too_large");
        assert_eq!(find_refusal(&options, lengths, &operations), expected, "{operations:?}");
    }
}

#[test]
fn refuses_options_that_leave_anything_open_and_says_what_to_write() {
    let create_options = |has_keys: bool, operations: Option<&[OperationKind]>| TokenOptions {
        keys: has_keys.then(|| vec!["wallet".to_owned()]),
        operations: operations.map(<[_]>::to_vec),
        ..TokenOptions::default()
    };
    let from_rule = |rule| TokenOptions::from_rules([rule]);
    let round_trip = [Rule::transfer_at("wallet", 0, "pool", 4), Rule::transfer("pool", "wallet")];
    let later_keys = [("unit/", 0), ("unit/a", 4)]
        .map(|(prefix, offset)| Rule::increase_at(KeySet::from_prefix(prefix), offset));
    let prefixes = (0..65).map(|index| Rule::put(KeySet::from_prefix(index.to_string())));
    let cases = [
        (create_options(false, None), "pass `rules`"),
        (create_options(true, None), "pass `operations`"),
        (create_options(false, Some(&[OperationKind::Put])), "pass `keys`"),
        (create_options(true, Some(&[OperationKind::Transfer])), "add a transfer rule"),
        (from_rule(Rule::transfer("wallet", "")), "must not be empty"),
        (TokenOptions::from_rules(later_keys), "overlapping integers of key \"unit/a\""),
        (from_rule(Rule::put(KeySet::default())), "no key"),
        (from_rule(Rule::patch_at("wallet", 4..4)), "is empty"),
        (TokenOptions::from_rules(round_trip), "overlapping integers of key \"pool\""),
        (TokenOptions::from_rules(prefixes), "prefixes in the token is 65"),
        (TokenOptions { bytes_per_s: 0, ..from_rule(Rule::put("wallet")) }, "must not be 0"),
    ];
    for (options, expected) in cases {
        let message = options.to_scope().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let scope = create_options(true, Some(&[OperationKind::Add])).to_scope();
    let (scope, table) =
        (scope.unwrap(), KeyTable::new(KeyList::new(["wallet", "other"]).unwrap()));
    let resolved = scope.resolve_keys(table.get_keys());
    let records: RecordSet = [Some([0; 16]); 2].into_iter().collect();
    for (record, offset, delta) in [(0, 0, 1), (0, 8, 1), (0, 8, -1), (1, 0, 1)] {
        let mut transaction = Vec::new();
        Operation::Add { record, offset, delta }.encode(&mut transaction);
        let result = resolved.check_transaction(&transaction, &records, &table, usize::MAX, &mut 0);
        assert_eq!(result.is_ok(), record == 0, "{record} {offset} {delta}");
    }
}

#[test]
fn parses_only_the_text_form_of_a_token() {
    let text = format_token(&[2, 0xab]);
    assert_eq!(text, "02ab");
    assert_eq!(parse_token(format!("{text}\n").as_bytes()).unwrap(), [2, 0xab][..]);
    assert!(matches!(parse_token(&[2, 0xab]), Err(Error::Malformed(_))));
}

#[test]
fn deleting_another_record_does_not_raise_max_bytes() {
    let rules = [Rule::put("wallet"), Rule::delete("world")];
    let options = TokenOptions { max_bytes: 100, ..TokenOptions::from_rules(rules) };
    for (length, expected) in [(100, None), (101, Some("too_large"))] {
        let put = Operation::Put { record: 0, value: &vec![0; length] };
        let operations = [Operation::Delete { record: 4 }, put];
        let lengths = [None, None, None, None, Some(1000)];
        assert_eq!(find_refusal(&options, lengths, &operations), expected);
    }
}

#[test]
fn max_bytes_does_not_depend_on_the_size_of_a_hidden_record() {
    let rules = [Rule::put(["wallet", "pool"]), Rule::delete("pool"), Rule::increase("pool")];
    let options = TokenOptions {
        max_bytes: 100,
        readable: Some("wallet".into()),
        ..TokenOptions::from_rules(rules)
    };
    let create_put = |record, length| Operation::Put { record, value: &[0; 200][..length] };
    for (operations, expected) in [
        (vec![create_put(0, 100)], None),
        (vec![create_put(0, 101)], Some("too_large")),
        (vec![create_put(1, 90)], None),
        (vec![create_put(1, 91)], Some("too_large")),
        (vec![create_put(1, 200)], Some("too_large")),
        (vec![create_put(0, 60), create_put(1, 60)], Some("too_large")),
        (vec![Operation::Delete { record: 1 }, create_put(0, 101)], Some("too_large")),
        (vec![Operation::Add { record: 1, offset: 0, delta: 1 }, create_put(0, 100)], None),
    ] {
        for hidden_length in [None, Some(8), Some(91), Some(200), Some(1000)] {
            let lengths = [Some(10), hidden_length, None, None, None];
            let refusal = find_refusal(&options, lengths, &operations);
            assert_eq!(refusal, expected, "{operations:?} beside {hidden_length:?}");
        }
    }
}

#[test]
fn grows_only_the_hidden_records_that_a_rule_names() {
    let votes = KeySet { keys: vec!["vote/ann".into()], prefixes: vec!["vote/".into()] };
    let rules = [Rule::put(votes.clone()), Rule::increase(votes)];
    let (options, readable) = (TokenOptions::from_rules(rules), Some(KeySet::from("chat")));
    let error = TokenOptions { readable: readable.clone(), ..options.clone() }.to_scope();
    assert!(error.unwrap_err().to_string().contains("\"vote/\", which `readable` hides"));

    // An earlier release signs such a scope.
    let scope = Scope { readable, ..options.to_scope().unwrap() }.resolve_keys(&KeyList::default());
    let table = KeyTable::with_prefixes(KeyList::default(), KeyList::new(["vote/"]).unwrap());
    let record = FIRST_NAMED_ID;
    for operation in
        [Operation::Put { record, value: b"1" }, Operation::Add { record, offset: 0, delta: 1 }]
    {
        let refusals = ["vote/ann", "vote/bob"].map(|key| {
            let mut transaction = Vec::new();
            KeyPreamble { names: [key].into_iter().collect(), ..KeyPreamble::default() }
                .encode(&mut transaction);
            operation.encode(&mut transaction);
            let records = RecordSet::default();
            let result = scope.check_transaction(&transaction, &records, &table, 1000, &mut 0);
            result.err().map(|error| error.get_code())
        });
        assert_eq!(refusals, [None, Some("unauthorized")], "{operation:?}");
    }
}

#[test]
fn answers_alike_for_a_present_and_an_absent_hidden_key() {
    let own_keys = KeySet::from_prefix("hand/ann/");
    let options = TokenOptions {
        readable: Some(own_keys.clone()),
        ..TokenOptions::from_rules([Rule::put(own_keys)])
    };
    let scope = options.to_scope().unwrap().resolve_keys(&KeyList::default());
    let empty = KeyTable::with_prefixes(KeyList::default(), KeyList::new(["hand/"]).unwrap());
    // With 895 records, a token can create exactly one more.
    for record_count in [1, 895, 900] {
        let keys = Vec::from_iter((0..record_count).map(|index| format!("hand/bob/{index}")));
        let inserted = Vec::from_iter(keys.iter().map(|key| KeyIdentity::Named(key)));
        let table = empty.change_keys(&[], &inserted).unwrap().0;
        let records: RecordSet = keys.iter().map(|_| Some([1])).collect();
        for mention_count in [1, 2] {
            let [present, absent] = ["hand/bob/0", "hand/bob/x"].map(|key| {
                let names = std::iter::once("hand/ann/0").chain(vec![key; mention_count]).collect();
                let mut transaction = Vec::new();
                KeyPreamble { names, ..KeyPreamble::default() }.encode(&mut transaction);
                Operation::Put { record: FIRST_NAMED_ID, value: b"1" }.encode(&mut transaction);
                let result =
                    scope.check_transaction(&transaction, &records, &table, usize::MAX, &mut 0);
                format!("{result:?}").replace(key, "KEY")
            });
            assert_eq!(present, absent);
        }
    }
    let [first, second] = [11, 12].map(|size| {
        let mut error = check_limit("the total size", size, 10).unwrap_err();
        scope.get_read_filter().unwrap().filter_error(&mut error);
        error
    });
    assert_eq!(first, second);
}
