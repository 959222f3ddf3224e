"""Types at `keystone shell` through a pseudo-terminal. Arguments: the launcher and a cluster's folder."""

import os
import pty
import select
import sys
import termios
import time

launcher, folder = sys.argv[1:]
pid, terminal = pty.fork()
if pid == 0:
    os.environ["TERM"] = "xterm"
    termios.tcsetwinsize(0, (50, 200))
    os.execv(launcher, [launcher, "shell", "--dir", folder, "--history", folder + "/history"])
unread = ""


def expect(text, keys=""):
    """Waits for the text, pressing the keys whenever the shell is quiet."""
    global unread
    deadline = time.monotonic() + 120
    while text not in unread:
        assert time.monotonic() < deadline, f"no {text!r} in {unread!r}"
        if select.select([terminal], [], [], 1)[0]:
            unread += os.read(terminal, 65536).decode(errors="replace")
        else:
            press(keys)
    unread = unread.split(text, 1)[1]


def press(keys):
    os.write(terminal, keys.encode())


def enter(keys):
    expect("keystone> ")
    press(keys + "\r")


enter(":param n => 6 * 7")
enter("RETURN $n\r+ 1000 AS answer;")
expect("| 1042")
expect("1 row")
enter("\x1bOA")  # The up arrow.
expect("| 1042")
enter("RETURN 70 * 70; UNWIND range(1, 100000) AS a UNWIND range(1, 100000) AS b RETURN sum(a % b);")
expect("| 4900")
expect("1 row")
expect("a read is cancelled, but a write may have been applied", "\x03")
enter("RETURN 11 * 11;")
expect("| 121")
enter(":exit")
assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 0
print("ok")
