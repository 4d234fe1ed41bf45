//! Checks the links of the manual, its two indexes, and the upgrade steps of the changelog.

use std::fs;
use std::path::{Path, PathBuf};

fn resolve_path(relative_path: &str) -> PathBuf {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path);
    path.canonicalize().expect("relative_path exists in the repository")
}

fn list_pages(directory: &Path) -> Vec<PathBuf> {
    let mut pages = Vec::new();
    for entry in fs::read_dir(directory).expect("the directory is readable") {
        let path = entry.expect("the entry is readable").path();
        if path.is_dir() {
            pages.extend(list_pages(&path));
        } else if path.extension().is_some_and(|extension| extension == "md") {
            pages.push(path);
        }
    }
    pages
}

/// Returns the text of `page` without its code blocks.
fn read_prose(page: &Path) -> String {
    fs::read_to_string(page).expect("the page is UTF-8").split("\n```").step_by(2).collect()
}

/// Returns the anchors that GitHub generates for the headings of `page`.
fn list_anchors(page: &Path) -> Vec<String> {
    let prose = read_prose(page).to_lowercase();
    let headings = prose.lines().filter_map(|line| line.strip_prefix('#'));
    headings
        .map(|heading| heading.trim_start_matches('#').trim().replace(' ', "-"))
        .map(|anchor| anchor.replace(|c: char| !c.is_alphanumeric() && !"-_".contains(c), ""))
        .collect()
}

/// Returns the target and the anchor of each relative link in `page`.
fn list_links(page: &Path) -> Vec<(PathBuf, Option<String>)> {
    let prose = read_prose(page);
    let links = prose.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
    links
        .filter(|link| !link.contains("://"))
        .map(|link| {
            let mut parts = link.split('#');
            let target = match parts.next() {
                Some("") | None => page.to_owned(),
                Some(path) => page.parent().expect("the page has a directory").join(path),
            };
            (target.canonicalize().unwrap_or(target), parts.next().map(str::to_owned))
        })
        .collect()
}

#[test]
fn resolves_every_link_and_anchor() {
    let mut pages = list_pages(&resolve_path("docs"));
    let other_pages =
        ["README.md", "CHANGELOG.md", "examples/arena/README.md", "journal/README.md"];
    pages.extend(other_pages.map(resolve_path));
    let mut failures = Vec::new();
    for page in pages {
        for (target, anchor) in list_links(&page) {
            let has_anchor = |anchor| list_anchors(&target).contains(anchor);
            if !target.exists() || !anchor.as_ref().is_none_or(has_anchor) {
                failures.push(format!("{page:?} links to {target:?} with the anchor {anchor:?}"));
            }
        }
    }
    assert!(failures.is_empty(), "these links do not resolve:\n{}", failures.join("\n"));
}

#[test]
fn lists_every_page_in_an_index() {
    for directory in ["docs", "journal"].map(resolve_path) {
        let index = directory.join("README.md");
        let links = list_links(&index);
        for page in list_pages(&directory) {
            let is_bug_report = page.starts_with(directory.join("bugs"));
            let is_listed = links.iter().any(|(target, _)| *target == page);
            assert!(is_listed || is_bug_report || page == index, "{index:?} lacks {page:?}");
        }
    }
}

/// Returns the lines of the first `sh` block after `heading`.
fn read_commands(relative_path: &str, heading: &str) -> Vec<String> {
    let text = fs::read_to_string(resolve_path(relative_path)).expect("the page is UTF-8");
    let (_, section) = text.split_once(heading).expect("the page has the heading");
    let lines = section.lines().map(str::trim).skip_while(|line| *line != "```sh").skip(1);
    lines.take_while(|line| *line != "```").map(str::to_owned).collect()
}

/// `tests/operations/upgrade.sh` runs the guide's commands on a cluster of 0.1.0.
#[test]
fn gives_the_tested_upgrade_commands_in_the_changelog() {
    let expected = read_commands("docs/guides/operations.md", "## Upgrade a stopped cluster");
    assert!(!expected.is_empty());
    assert_eq!(read_commands("CHANGELOG.md", "### Upgrade from 0.1.0"), expected);
}
