//! Detached processes that any later command can find and signal safely.
//!
//! A process inherits an exclusive lock on its pid file, which the kernel releases when it exits. A pid is signalled
//! only while that lock is held, so a pid that another program has since received is never signalled.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::process::{Pid, Signal, kill_process, setsid};

use crate::error::{ClusterError, Context, Result};

const PID_DIRECTORY: &str = "pids";
const LOG_DIRECTORY: &str = "logs";
const LOG_TAIL_BYTES: u64 = 3000;
const KILL_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a lock may outlast its process, because a concurrent `fork` or liveness check holds it too.
const TRANSIENT_LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// The pid file and log file of the process named `name`, which may or may not be running.
pub(crate) struct Process {
    name: String,
    pid_path: PathBuf,
    log_path: PathBuf,
}

/// Blocks until `is_done` holds. Returns `false` on timeout.
fn poll_blocking(timeout: Duration, mut is_done: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !is_done() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    true
}

fn has_live_thread(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()))
        .is_ok_and(|status| !status.contains("State:\tZ") || !status.contains("Threads:\t1\n"))
}

impl Process {
    pub fn new(cluster_directory: &Path, name: &str) -> Process {
        Process {
            name: name.to_owned(),
            pid_path: cluster_directory.join(PID_DIRECTORY).join(format!("{name}.pid")),
            log_path: cluster_directory.join(LOG_DIRECTORY).join(format!("{name}.log")),
        }
    }

    /// Returns every process that was ever spawned in `cluster_directory`.
    pub fn list_all(cluster_directory: &Path) -> Vec<Process> {
        let entries = fs::read_dir(cluster_directory.join(PID_DIRECTORY)).into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| Some(entry.file_name().to_str()?.strip_suffix(".pid")?.to_owned()));
        names.map(|name| Process::new(cluster_directory, &name)).collect()
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_log_path(&self) -> &Path {
        &self.log_path
    }

    /// Runs `command` in its own session, with its output appended to the log file, and returns its pid.
    pub fn spawn(&self, mut command: Command) -> Result<u32> {
        let pid_file = open_for_append(&self.pid_path)?;
        if !poll_blocking(TRANSIENT_LOCK_TIMEOUT, || pid_file.try_lock().is_ok()) {
            return Err(ClusterError::InvalidArgument(format!("process {} is already running", self.name)));
        }
        pid_file.set_len(0).with_path("truncate", &self.pid_path)?;
        command.stdout(open_for_append(&self.log_path)?).stderr(open_for_append(&self.log_path)?);
        // The child records its own pid, so that it can be found even if this process is killed right after the fork.
        let prepare_child = move || {
            setsid()?;
            fcntl_setfd(&pid_file, FdFlags::empty())?;
            let mut line = io::Cursor::new([0; 16]);
            writeln!(line, "{}", std::process::id())?;
            (&pid_file).write_all(&line.get_ref()[..line.position() as usize])
        };
        // SAFETY: `prepare_child` makes only async-signal-safe system calls, and neither allocates nor takes locks.
        unsafe { command.pre_exec(prepare_child) };
        let mut child = command.spawn().with_path("run", Path::new(command.get_program()))?;
        let pid = child.id();
        let reaper = std::thread::Builder::new().name("reaper".into()).stack_size(64 << 10);
        reaper.spawn(move || child.wait()).with_operation("start a thread")?;
        Ok(pid)
    }

    /// Returns `None` if the process is not running.
    fn find_pid(&self) -> Option<Pid> {
        let file = File::open(&self.pid_path).ok()?;
        let is_locked = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        let pid: i32 = io::read_to_string(&file).ok()?.trim().parse().ok()?;
        Pid::from_raw(pid.max(0)).filter(|_| is_locked)
    }

    pub fn is_running(&self) -> bool {
        self.find_pid().is_some()
    }

    /// Returns a function that tells whether the current process has exited. The kernel can release its lock before it
    /// closes its listeners, so `is_running` becomes false too early for a successor on the same addresses.
    pub fn watch_exit(&self) -> impl Fn() -> bool {
        let pid = self.find_pid();
        move || !self.is_running() && !pid.is_some_and(has_live_thread)
    }

    /// Fails with the end of the log if the process is not running.
    pub fn check_running(&self) -> Result<()> {
        match self.is_running() {
            true => Ok(()),
            false => Err(ClusterError::ProcessExited { name: self.name.clone(), log_tail: self.read_log_tail() }),
        }
    }

    /// Does nothing if the process is not running.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match self.find_pid().map(|pid| kill_process(pid, signal)) {
            None | Some(Err(Errno::SRCH)) => Ok(()),
            Some(result) => result.with_operation(format_args!("signal process {}", self.name)),
        }
    }

    pub fn read_log_tail(&self) -> String {
        let read_tail = || -> io::Result<String> {
            let (mut file, mut bytes) = (File::open(&self.log_path)?, Vec::new());
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            file.read_to_end(&mut bytes)?;
            Ok(String::from_utf8_lossy(&bytes).trim_end().to_owned())
        };
        read_tail().unwrap_or_else(|error| format!("cannot read {:?}: {error}", self.log_path))
    }
}

fn open_for_append(path: &Path) -> Result<File> {
    let parent_result = path.parent().map_or(Ok(()), fs::create_dir_all);
    parent_result.and_then(|()| File::options().create(true).append(true).open(path)).with_path("open", path)
}

/// Sends SIGKILL to all `processes`, and then blocks until they have exited.
pub(crate) fn kill_processes(processes: &[Process]) -> Result<()> {
    let exits = Vec::from_iter(processes.iter().map(|process| (&process.name, process.watch_exit())));
    processes.iter().try_for_each(|process| process.send_signal(Signal::KILL))?;
    match exits.iter().find(|(_, has_exited)| !poll_blocking(KILL_TIMEOUT, has_exited)) {
        Some((name, _)) => Err(ClusterError::Timeout(format!("process {name} did not exit after SIGKILL"))),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sleep_command() -> Command {
        let mut command = Command::new("sleep");
        command.arg("60");
        command
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn process_that_has_only_released_its_lock_has_not_exited() {
        let directory = tempfile::tempdir().unwrap();
        let script =
            "until [ -e marker ]; do sleep 0.01; done; for fd in {3..254}; do exec {fd}>&-; done; exec sleep 60";
        let (process, mut command) = (Process::new(directory.path(), "exiting"), Command::new("bash"));
        command.args(["-c", script]).current_dir(directory.path());
        process.spawn(command).unwrap();
        let (pid, has_exited) = (process.find_pid().unwrap(), process.watch_exit());
        fs::write(directory.path().join("marker"), "").unwrap();
        assert!(poll_blocking(KILL_TIMEOUT, || !process.is_running()));
        assert!(!has_exited());
        kill_process(pid, Signal::KILL).unwrap();
        assert!(poll_blocking(KILL_TIMEOUT, has_exited));
    }

    #[test]
    fn does_not_signal_a_reused_pid() {
        let directory = tempfile::tempdir().unwrap();
        let [exited, unrelated] = ["exited", "unrelated"].map(|name| Process::new(directory.path(), name));
        exited.spawn(create_sleep_command()).unwrap();
        assert!(exited.is_running());
        kill_processes(&Process::list_all(directory.path())).unwrap();

        let unrelated_pid = unrelated.spawn(create_sleep_command()).unwrap();
        fs::write(&exited.pid_path, unrelated_pid.to_string()).unwrap();
        assert!(!exited.is_running());
        kill_processes(&[exited]).unwrap();
        assert!(!poll_blocking(Duration::from_millis(200), || !unrelated.is_running()));
        kill_processes(&[unrelated]).unwrap();
    }
}
