//! Keeps the library mapped after `dlclose`, because a name lookup can outlive its client.

fn main() {
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|name| name == "linux" || name == "android") {
        println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
    }
}
