"""For IdlePythonDriverTest: a driver does nothing while a proxy restarts, and then uses both."""

import signal
import subprocess
import sys
import time

import neo4j
from neo4j._conf import RoutingConfig
from proxies import await_both_proxies, end

uri, pid, keystone, folder, ending, kind = sys.argv[1:]
SETTLE_SECONDS = 8

# The driver forgets a table 30 s after it has expired. How long a restart takes must not decide.
RoutingConfig.routing_table_purge_delay = {"plain": 3600, "checked": 0}[kind]
LIVENESS_CHECK_SECONDS = {"plain": None, "checked": 1}[kind]

with neo4j.GraphDatabase.driver(uri, liveness_check_timeout=LIVENESS_CHECK_SECONDS) as driver:
    await_both_proxies(driver)
    end(int(pid), signal.Signals[ending])
    subprocess.run([keystone, "up", "--dir", folder], check=True, stdout=sys.stderr)
    time.sleep(SETTLE_SECONDS)
    try:
        await_both_proxies(driver)
        print("ok")
    except (neo4j.exceptions.ServiceUnavailable, neo4j.exceptions.SessionExpired) as error:
        print(error)
    await_both_proxies(driver)
