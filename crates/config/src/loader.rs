//! Reads TOML files. Every error is reported with its file, line and key.

use std::fmt;
use std::fs;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

/// The `version` of every file that this crate defines.
pub const CONFIG_VERSION: u32 = 1;

#[derive(Debug, thiserror::Error)]
pub struct ConfigError {
    pub path: PathBuf,
    /// Starts at 1.
    pub line: Option<usize>,
    pub key: Option<String>,
    pub message: String,
}

impl fmt::Display for ConfigError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.path.display())?;
        if let Some(line) = self.line {
            write!(formatter, ", line {line}")?;
        }
        if let Some(key) = &self.key {
            write!(formatter, ", key `{key}`")?;
        }
        write!(formatter, ": {}", self.message)
    }
}

/// A value that has the right type but is not allowed.
#[derive(Debug)]
pub struct InvalidKey {
    key: String,
    message: String,
}

impl InvalidKey {
    /// `key` is a path such as `match_group[0].count`.
    pub fn new(key: impl Into<String>, message: impl fmt::Display) -> Self {
        Self { key: key.into(), message: message.to_string() }
    }
}

/// Reads the file at `path`, and passes the value to `check`, which may also complete it.
pub fn load_toml<T: DeserializeOwned>(
    path: &Path,
    check: impl FnOnce(&mut T) -> Result<(), InvalidKey>,
) -> Result<T, ConfigError> {
    let text = fs::read_to_string(path).map_err(|error| ConfigError {
        path: path.to_owned(),
        line: None,
        key: None,
        message: match error.kind() {
            io::ErrorKind::InvalidData => "the file is not UTF-8; save it as UTF-8".to_owned(),
            _ => error.to_string(),
        },
    })?;
    parse_toml(path, &text, check)
}

/// Does what `load_toml` does, for `text` that came from `path`.
pub fn parse_toml<T: DeserializeOwned>(
    path: &Path,
    text: &str,
    check: impl FnOnce(&mut T) -> Result<(), InvalidKey>,
) -> Result<T, ConfigError> {
    let count_lines = |offset| text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
    let create_error = |offset: Option<usize>, key, message| ConfigError {
        path: path.to_owned(),
        line: offset.map(count_lines),
        key,
        message,
    };
    let mut value = toml::from_str(text).map_err(|error: toml::de::Error| {
        // The span of a key that is missing at the top level is empty and starts the file.
        let offset = error.span().filter(|span| span.end > 0).map(|span| span.start);
        let key = offset.and_then(|offset| find_key(text, offset));
        let hint = offset.and_then(|offset| describe_unusual_character(text, offset));
        create_error(offset, key, format!("{}{}", error.message(), hint.unwrap_or_default()))
    })?;
    check(&mut value).map_err(|InvalidKey { key, message }| {
        create_error(find_offset(text, &key), Some(key), message)
    })?;
    Ok(value)
}

/// Checks `version` before anything else, because a newer file may have keys that are unknown here.
pub fn load_versioned_toml<T: DeserializeOwned>(
    path: &Path,
    check: impl FnOnce(&mut T) -> Result<(), InvalidKey>,
) -> Result<T, ConfigError> {
    #[derive(Deserialize)]
    struct Header {
        version: u32,
    }
    load_toml(path, |header: &mut Header| match header.version {
        CONFIG_VERSION => Ok(()),
        version => Err(InvalidKey::new(
            "version",
            format!("the file has version {version}, and this program reads {CONFIG_VERSION}"),
        )),
    })?;
    load_toml(path, check)
}

/// Names a no-break space or a typographic quote on the line at `offset`. Both come from copied
/// text, and look like valid TOML.
fn describe_unusual_character(text: &str, offset: usize) -> Option<String> {
    let is_unusual = |character: &char| {
        matches!(character, '\u{2018}'..='\u{201f}' | '\u{200b}')
            || (character.is_whitespace() && !character.is_ascii())
    };
    let code_point = u32::from(find_line(text, offset)?.chars().find(is_unusual)?);
    Some(format!("; the line has U+{code_point:04X}, and TOML needs ASCII spaces and quotes"))
}

fn find_line(text: &str, offset: usize) -> Option<&str> {
    let line_start = text.get(..offset)?.rfind('\n').map_or(0, |index| index + 1);
    text[line_start..].lines().next()
}

/// Returns the innermost key whose name or value covers `offset`.
fn find_key(text: &str, offset: usize) -> Option<String> {
    let innermost = list_keys(text).into_iter().rfind(|(_, span)| span.contains(&offset));
    innermost.map(|(key, _)| key).or_else(|| {
        // After a syntax error, the parser may have dropped the entry.
        let (key, _) = find_line(text, offset)?.split_once('=')?;
        Some(key.trim().to_owned())
    })
}

/// Returns where `key` is, or where its table is if it has its default value.
fn find_offset(text: &str, key: &str) -> Option<usize> {
    let is_ancestor = |path: &str| {
        key.strip_prefix(path).is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', '[']))
    };
    list_keys(text).into_iter().rfind(|(path, _)| is_ancestor(path)).map(|(_, span)| span.start)
}

/// Returns the path and span of every entry, parents before their children.
fn list_keys(text: &str) -> Vec<(String, Range<usize>)> {
    fn visit_value(path: &str, value: &DeValue<'_>, keys: &mut Vec<(String, Range<usize>)>) {
        for (key, child) in value.as_table().into_iter().flatten() {
            let separator = if path.is_empty() { "" } else { "." };
            let path = format!("{path}{separator}{}", key.get_ref());
            let (key_span, value_span) = (key.span(), child.span());
            let span = key_span.start.min(value_span.start)..key_span.end.max(value_span.end);
            keys.push((path.clone(), span));
            visit_value(&path, child.get_ref(), keys);
        }
        for (index, child) in value.as_array().into_iter().flatten().enumerate() {
            let path = format!("{path}[{index}]");
            keys.push((path.clone(), child.span()));
            visit_value(&path, child.get_ref(), keys);
        }
    }
    let mut keys = Vec::new();
    visit_value("", &DeValue::Table(DeTable::parse_recoverable(text).0.into_inner()), &mut keys);
    keys
}
