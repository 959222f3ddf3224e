"""Steps for tests with two proxies."""

import os
import sys
import time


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


def end(pid, ending):
    os.kill(pid, ending)
    while runs(pid):
        time.sleep(0.1)
