//! Lets a test fail when a disk or wire format changes without its version.
//!
//! A format's pin is a text with the layout of each of its serde types, and with samples of its
//! hand-written encodings. `scripts/update-formats` rewrites those in `pins/unreleased`. A release
//! moves them to `pins/released`, where nothing writes.

mod layout;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use self::layout::ADDED_PREFIX;

const UPDATE_VARIABLE: &str = "LEASEHOLD_UPDATE_FORMATS";

fn get_pin_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("pins")
}

pub struct Format {
    name: String,
    file_name: String,
    lines: BTreeSet<String>,
    allows_appended_variants: bool,
}

impl Format {
    /// `version` must be the constant that the program writes.
    pub fn new(name: &str, version: impl Display) -> Self {
        Self {
            name: name.to_owned(),
            file_name: format!("{name}-v{version}.txt"),
            lines: BTreeSet::new(),
            allows_appended_variants: false,
        }
    }

    /// For a format that no earlier release reads from this one: stored data still decodes if an
    /// enum gains variants at its end. Any other change also alters a pinned line.
    pub fn allow_appended_variants(self) -> Self {
        Self { allows_appended_variants: true, ..self }
    }

    /// Adds every field and variant that `T` can contain. Names are pinned too, which detects two
    /// fields of one type that change places; `#[serde(rename)]` keeps a released name.
    pub fn add_type<T: Deserialize<'static>>(mut self, name: &str) -> Self {
        let layout = layout::trace_type::<T>(&mut self.lines);
        self.lines.insert(format!("type {name}: {layout}"));
        self
    }

    pub fn add_sample(self, name: &str, encoding: impl AsRef<[u8]>) -> Self {
        self.add_text(name, hex::encode(encoding))
    }

    pub fn add_text(mut self, name: &str, text: impl Display) -> Self {
        self.lines.insert(format!("sample {name}: {text}"));
        self
    }

    /// Pins a member of a set that may grow like an enum.
    pub fn add_name(mut self, set_name: &str, name: impl Display) -> Self {
        self.lines.insert(format!("{ADDED_PREFIX}{set_name} {name}"));
        self
    }

    #[track_caller]
    pub fn assert_pinned(self) {
        let is_update = std::env::var_os(UPDATE_VARIABLE).is_some();
        if let Err(message) = self.check_pin(&get_pin_directory(), is_update) {
            panic!("{message}");
        }
    }

    /// For a format that only grows. Also fails unless it has each line of its released pins from
    /// `min_version` on, but for their handshake, and unless `Error` has no other variants.
    #[track_caller]
    pub fn assert_pinned_since(self, min_version: u16) {
        if let Err(message) = self.check_growth(&get_pin_directory(), min_version) {
            panic!("{message}");
        }
        self.assert_pinned();
    }

    fn check_growth(&self, directory: &Path, min_version: u16) -> Result<(), String> {
        for version in min_version.. {
            let path = directory.join(format!("released/{}-v{version}.txt", self.name));
            let Ok(text) = fs::read_to_string(&path) else { break };
            let pinned: BTreeSet<_> = text.lines().map(str::to_owned).collect();
            let removed =
                pinned.difference(&self.lines).filter(|line| !line.starts_with("sample hello"));
            let added = self.lines.difference(&pinned).filter(|line| line.starts_with("Error "));
            let changes = Vec::from_iter(removed.chain(added));
            if !changes.is_empty() {
                return Err(format!(
                    "installed programs use {}, so append a variant or a field, or use Error::Other, \
                     instead of changing {changes:#?}",
                    path.display()
                ));
            }
        }
        Ok(())
    }

    /// Fails unless the added types, which are frozen copies, have every layout of the released
    /// pin. They may have more variants, and samples are not compared.
    #[track_caller]
    pub fn assert_reads_released(self) {
        let path = get_pin_directory().join("released").join(&self.file_name);
        let text = fs::read_to_string(&path).expect("the version is released");
        // A variant with one struct is encoded like a variant with that struct's fields.
        let inline_struct = |line: &String| {
            let (variant, name) = line.rsplit_once(": ")?;
            let mut suffixes = self.lines.iter().filter_map(|line| line.strip_prefix(name));
            Some(format!("{variant}: {}", suffixes.find(|fields| fields.starts_with('('))?))
        };
        let mut lines = self.lines.clone();
        lines.extend(self.lines.iter().filter_map(inline_struct));
        let is_missing = |line: &&str| !line.starts_with("sample ") && !lines.contains(*line);
        let missing: Vec<_> = text.lines().filter(is_missing).collect();
        assert!(
            missing.is_empty(),
            "stored data of {} needs a frozen copy of these layouts: {missing:#?}",
            self.file_name
        );
    }

    fn check_pin(&self, directory: &Path, is_update: bool) -> Result<(), String> {
        let released_path = directory.join("released").join(&self.file_name);
        let is_released = released_path.exists();
        let (path, advice) = if is_released {
            (released_path, "this version is released: undo the change, or raise the version")
        } else {
            let path = directory.join("unreleased").join(&self.file_name);
            if is_update {
                let text: String = self.lines.iter().map(|line| format!("{line}\n")).collect();
                let write = fs::create_dir_all(directory.join("unreleased"));
                return write
                    .and_then(|()| fs::write(path, text))
                    .map_err(|error| error.to_string());
            }
            (path, "if the change is deliberate, run scripts/update-formats")
        };
        let text = fs::read_to_string(&path).unwrap_or_default();
        let pinned: BTreeSet<_> = text.lines().map(str::to_owned).collect();
        let removed = pinned.difference(&self.lines).map(|line| format!("\n- {line}"));
        // Instances of a generic enum share a name, so a new layout at a pinned index is a change.
        let is_appended_variant = |line: &str| {
            let Some((name, index)) = parse_variant(line) else { return false };
            let variants = pinned.iter().filter_map(|line| parse_variant(line));
            let last_index = variants.filter(|it| it.0 == name).map(|it| it.1).max();
            last_index.is_some_and(|last_index| index > last_index)
        };
        let is_lenient = is_released && self.allows_appended_variants;
        let added = (self.lines.difference(&pinned))
            .filter(|line| {
                !(is_lenient && (is_appended_variant(line) || line.starts_with(ADDED_PREFIX)))
            })
            .map(|line| format!("\n+ {line}"));
        match removed.chain(added).collect::<String>() {
            changes if changes.is_empty() => Ok(()),
            changes => {
                Err(format!("the format differs from {}; {advice}:{changes}", path.display()))
            }
        }
    }
}

/// Returns the enum's name and the variant's index, if `line` describes a variant.
fn parse_variant(line: &str) -> Option<(&str, u32)> {
    let mut words = line.split(' ');
    Some((words.next()?, words.next()?.parse().ok()?))
}

#[cfg(test)]
#[expect(dead_code, reason = "only the layouts of these types are used")]
mod tests {
    use super::*;

    macro_rules! define_format {
        ($version:literal, $($variants:tt)*) => {{
            #[derive(Deserialize)]
            enum Inner { $($variants)* }
            #[derive(Deserialize)]
            struct Outer { id: u8, requests: Vec<Option<Result<Inner, String>>> }
            Format::new("test", $version).add_type::<Outer>("message")
        }};
    }

    #[test]
    fn a_new_version_of_a_growing_format_keeps_the_released_messages_and_errors() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let add_error = |mut format: Format, variant: &str| {
            format.lines.insert(format!("Error {variant}: ()"));
            format
        };
        define_format!(1, Get(u8), Put(u16)).check_pin(path, true).unwrap();
        fs::rename(path.join("unreleased"), path.join("released")).unwrap();
        define_format!(2, Get(u8), Put(u16), Ping).check_growth(path, 1).unwrap();
        for changed in [
            define_format!(2, Get(u8), Put(u16, u8)),
            define_format!(2, Get(u8), Ping, Put(u16)),
            add_error(define_format!(2, Get(u8), Put(u16)), "00 New"),
        ] {
            assert!(changed.check_growth(path, 1).unwrap_err().contains("test-v1.txt"));
            changed.check_growth(path, 2).unwrap();
        }
    }

    #[test]
    fn detects_each_change_of_a_nested_type_and_never_updates_a_released_pin() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let original = define_format!(1, Get { first: u8, last: u8 }, Put(u16));
        original.check_pin(path, false).unwrap_err();
        original.check_pin(path, true).unwrap();
        fs::rename(path.join("unreleased"), path.join("released")).unwrap();
        for changed in [
            define_format!(1, Get { first: u8, last: u8 }, Put(u16), Ping),
            define_format!(1, Put(u16), Get { first: u8, last: u8 }),
            define_format!(1, Get { last: u8, first: u8 }, Put(u16)),
            define_format!(1, Get { first: u8, last: u8 }, Put(Option<u16>)),
        ] {
            for is_update in [false, true] {
                assert!(
                    changed.check_pin(path, is_update).unwrap_err().contains("raise the version")
                );
            }
        }
        original.check_pin(path, false).unwrap();
        let check_stored = |format: Format| format.allow_appended_variants().check_pin(path, false);
        check_stored(define_format!(1, Get { first: u8, last: u8 }, Put(u16), Ping)).unwrap();
        check_stored(define_format!(1, Get { first: u8, last: u8 }, Ping, Put(u16))).unwrap_err();
        check_stored(define_format!(1, Get { first: u8, last: u8 }, Put(u16, u8))).unwrap_err();
        let new_instance =
            define_format!(1, Get { first: u8, last: u8 }, Put(u16), Ping(Result<u8, String>));
        assert!(check_stored(new_instance).unwrap_err().contains("+ Result 00 Ok: u8"));
        let next_version = define_format!(2, Ping);
        next_version.check_pin(path, true).unwrap();
        next_version.check_pin(path, false).unwrap();
    }
}
