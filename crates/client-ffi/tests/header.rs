//! Checks that the committed C header is the one that the source generates.

use std::path::Path;

#[test]
fn the_header_matches_the_exported_functions() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(directory.join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config);
    let mut expected = Vec::new();
    builder.with_src(directory.join("src/lib.rs")).generate().unwrap().write(&mut expected);
    let path = directory.join("../../clients/c/include/leasehold.h");
    if std::env::var_os("UPDATE_HEADER").is_some() {
        std::fs::write(&path, &expected).unwrap();
    }
    assert!(
        std::fs::read(path).unwrap() == expected,
        "leasehold.h is out of date; run this test with UPDATE_HEADER=1"
    );
}
