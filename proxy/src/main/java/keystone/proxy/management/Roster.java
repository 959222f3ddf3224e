package keystone.proxy.management;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.access.UserSet;
import keystone.query.graph.OpenTransaction;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;

/** A proxy's open transactions, for SHOW and TERMINATE TRANSACTIONS. Any loop's fiber may ask. */
public final class Roster {
  private final List<Page> pages = new CopyOnWriteArrayList<>();

  /** An open transaction. Its methods are called on its own loop. */
  public interface Entry {
    String id();

    String user();

    OpenTransaction describe(String proxy);

    void terminate(KeystoneException reason);
  }

  /** One loop's transactions. Only that loop touches it, so keeping it costs no lock. */
  public static final class Page {
    private final Loop loop;
    private final String idPrefix;
    private final Long2ObjectLinkedOpenHashMap<Entry> open = new Long2ObjectLinkedOpenHashMap<>();
    private long lastNumber;

    private Page(Loop loop) {
      this.loop = loop;
      // Random, so that an id sent to the wrong proxy, or a restarted one, names nothing there.
      this.idPrefix = "keystone-%08x-".formatted(loop.random().nextInt());
    }

    public long add(Entry transaction) {
      open.put(++lastNumber, transaction);
      return lastNumber;
    }

    public void remove(long number) {
      open.remove(number);
    }

    public int size() {
      return open.size();
    }

    public boolean isEmpty() {
      return open.isEmpty();
    }

    public String id(long number) {
      return idPrefix + number;
    }
  }

  public Page newPage(Loop loop) {
    Page page = new Page(loop);
    pages.add(page);
    return page;
  }

  List<OpenTransaction> list(UserSet users, String proxy) {
    return collect(page ->
        page.open.values().stream()
            .filter(open -> users.contains(open.user()))
            .map(open -> open.describe(proxy))
            .toList());
  }

  /** Returns whether there was such a transaction. */
  boolean terminate(String id, UserSet users) {
    KeystoneException reason =
        new KeystoneException(ErrorCode.TERMINATED, "The transaction was terminated by a user");
    return !collect(
            page -> {
              List<Entry> named =
                  page.open.values().stream()
                      .filter(open -> open.id().equals(id) && users.contains(open.user()))
                      .toList();
              named.forEach(transaction -> transaction.terminate(reason));
              return named;
            })
        .isEmpty();
  }

  /** It does not wait, and so needs no fiber. */
  void terminateAll(KeystoneException reason) {
    for (Page page : pages) {
      page.loop.execute(
          () -> List.copyOf(page.open.values()).forEach(open -> open.terminate(reason)));
    }
  }

  private <T> List<T> collect(Function<Page, List<T>> onItsLoop) {
    List<T> all = new ArrayList<>();
    for (Page page : pages) {
      all.addAll(
          Fiber.await(CompletableFuture.supplyAsync(() -> onItsLoop.apply(page), page.loop)));
    }
    return all;
  }
}
