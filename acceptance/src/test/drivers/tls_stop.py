"""For PythonTlsTest: the proxy that a driver asks for routes ends, and the other one stays."""

import os
import signal
import sys
import time

import neo4j
from proxies import await_both_proxies, end

uri, authority, pid, ending, transaction = sys.argv[1:]
TABLE_EXPIRY_SECONDS = 6

os.environ["SSL_CERT_FILE"] = authority
with neo4j.GraphDatabase.driver(uri) as driver:
    await_both_proxies(driver)
    end(int(pid), signal.Signals[ending])
    time.sleep(TABLE_EXPIRY_SECONDS)
    try:
        with driver.session(database="neo4j") as session:
            if transaction == "managed":
                session.execute_write(lambda tx: tx.run("CREATE (:Payment)").consume())
            else:
                session.run("CREATE (:Payment)").consume()
        print("ok")
    except (neo4j.exceptions.ServiceUnavailable, neo4j.exceptions.SessionExpired) as error:
        print(error)
    driver.execute_query("RETURN 1", database_="neo4j")
