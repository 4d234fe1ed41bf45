//! Samples the open files, the memory, the disk and the certificates on a thread of its own.
//!
//! What the operating system does not report is left out.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

use leasehold_net::TlsFiles;
use rustix::process::{Resource, getrlimit};

use crate::Usage;
use crate::certificates::Certificates;
use crate::resources::lock_table;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

/// Takes the first sample before it returns. `data_directory` need not exist yet.
pub fn start_sampling(tls: Option<&TlsFiles>, data_directory: Option<&Path>) -> io::Result<()> {
    let (mut certificates, directory) = (Certificates::new(tls), data_directory.map(PathBuf::from));
    let mut take_sample = move || {
        let disk_usages = directory.as_deref().and_then(measure_disk).into_iter().flatten();
        let usages = [count_open_files(), measure_host_memory(), measure_cgroup_memory()];
        let samples = usages.into_iter().flatten().chain(disk_usages);
        // A file system without a fixed number of inodes reports 0.
        let samples = samples.filter(|&(_, _, limit)| limit > 0).collect();
        let expiry_times_s = certificates.list_expiry_times();
        let mut table = lock_table();
        (table.samples, table.expiry_times_s) = (samples, expiry_times_s);
    };
    take_sample();
    thread::Builder::new().name("metrics".to_owned()).spawn(move || {
        leasehold_os::mark_background();
        loop {
            thread::sleep(SAMPLE_INTERVAL);
            take_sample();
        }
    })?;
    Ok(())
}

fn count_open_files() -> Option<Usage> {
    let limit = getrlimit(Resource::Nofile).current?;
    let count = match fs::read_dir("/proc/self/fd") {
        Ok(entries) => entries.count() as u64,
        Err(error) if error.raw_os_error() == Some(rustix::io::Errno::MFILE.raw_os_error()) => {
            limit
        }
        Err(_) => return None,
    };
    Some(("open_files", count, limit))
}

/// Returns the bytes of a line such as `MemTotal:  1024 kB`.
fn read_size(path: &str, field: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(field))?;
    Some(value.trim_end_matches("kB").trim().parse::<u64>().ok()? * 1024)
}

fn measure_host_memory() -> Option<Usage> {
    let total_bytes = read_size("/proc/meminfo", "MemTotal:")?;
    let available_bytes = read_size("/proc/meminfo", "MemAvailable:")?;
    Some(("host_memory_bytes", total_bytes.saturating_sub(available_bytes), total_bytes))
}

/// Counts anonymous memory only, because the page cache fills any limit harmlessly.
fn measure_cgroup_memory() -> Option<Usage> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/"))?;
    read_cgroup_memory(&Path::new("/sys/fs/cgroup").join(group))
}

fn read_cgroup_memory(directory: &Path) -> Option<Usage> {
    let limit = fs::read_to_string(directory.join("memory.max")).ok()?.trim().parse().ok()?;
    let statistics = fs::read_to_string(directory.join("memory.stat")).ok()?;
    let used = statistics.lines().find_map(|line| line.strip_prefix("anon "))?.parse().ok()?;
    Some(("cgroup_memory_bytes", used, limit))
}

/// The limit excludes what the file system reserves for root.
fn measure_disk(directory: &Path) -> Option<[Usage; 2]> {
    let disk = directory.ancestors().find_map(|path| rustix::fs::statvfs(path).ok())?;
    let used_bytes = disk.f_blocks.saturating_sub(disk.f_bfree) * disk.f_frsize;
    let used_inodes = disk.f_files.saturating_sub(disk.f_ffree);
    Some([
        ("disk_bytes", used_bytes, used_bytes + disk.f_bavail * disk.f_frsize),
        ("disk_inodes", used_inodes, used_inodes + disk.f_favail),
    ])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_cgroup_only_with_a_limit_and_without_its_page_cache() {
        let directory = tempfile::tempdir().unwrap();
        let write_file = |name, text| fs::write(directory.path().join(name), text).unwrap();
        write_file("memory.stat", "file 3000\nanon_thp 7\nanon 1000\n");
        write_file("memory.max", "max\n");
        assert_eq!(read_cgroup_memory(directory.path()), None);
        write_file("memory.max", "4096\n");
        assert_eq!(read_cgroup_memory(directory.path()), Some(("cgroup_memory_bytes", 1000, 4096)));
    }
}
