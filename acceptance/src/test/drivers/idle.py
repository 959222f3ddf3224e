"""For IdlePythonDriverTest: a driver does nothing while a proxy restarts, and then uses both."""

import os
import signal
import subprocess
import sys
import time

import neo4j

uri, pid, keystone, folder, ending = sys.argv[1:]
SETTLE_SECONDS = 8


def use_both_proxies(driver):
    """A driver picks the least busy proxy, so two open transactions reach both."""
    with driver.session(database="neo4j") as one, driver.session(database="neo4j") as other:
        with one.begin_transaction() as first, other.begin_transaction() as second:
            return {tx.run("RETURN 1").consume().server.address for tx in (first, second)}


def runs(pid):
    try:
        with open(f"/proc/{pid}/stat") as stat:
            return ") Z " not in stat.read()
    except (FileNotFoundError, ProcessLookupError):
        return False


def await_both_proxies(driver):
    for _ in range(120):
        if len(use_both_proxies(driver)) == 2:
            return
        time.sleep(0.5)
    sys.exit("The driver was never sent to both proxies")


with neo4j.GraphDatabase.driver(uri) as driver:
    await_both_proxies(driver)
    os.kill(int(pid), signal.Signals[ending])
    while runs(pid):
        time.sleep(0.1)
    subprocess.run([keystone, "up", "--dir", folder], check=True, stdout=sys.stderr)
    time.sleep(SETTLE_SECONDS)
    try:
        await_both_proxies(driver)
        print("ok")
    except neo4j.exceptions.SessionExpired as error:
        print(error)
    await_both_proxies(driver)
