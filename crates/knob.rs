/// For an experiment: a number that the rig changes while the broker runs.
#[allow(dead_code, unsafe_code)]
fn knob(index: usize) -> usize {
    use std::os::fd::AsRawFd;
    unsafe extern "C" {
        fn mmap(at: usize, len: usize, protection: i32, flags: i32, file: i32, offset: i64) -> usize;
    }
    static AT: std::sync::OnceLock<Option<usize>> = std::sync::OnceLock::new();
    let at = AT.get_or_init(|| {
        let file = std::fs::File::open(std::env::var_os("KNOBS")?).ok()?;
        Some(unsafe { mmap(0, 4096, 1, 1, file.as_raw_fd(), 0) })
    });
    at.map_or(0, |at| unsafe { (at as *const usize).add(index).read_volatile() })
}
