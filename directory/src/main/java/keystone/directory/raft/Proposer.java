package keystone.directory.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Has JRaft take an entry, and make its requests to the followers, on the caller's thread. Its own
 * {@code apply} wakes one thread to batch entries, which come batched already, and that wakes
 * another for each follower. Neither step waits for a disk, and nor does whoever holds the lock
 * that they take ({@link TermFile}). See journal/commit-time.md.
 *
 * <p>The first step is private to JRaft, so a release of that which renames it fails every start.
 * For the second, this is the group's pool of threads.
 */
final class Proposer {
  /** JRaft keeps a group's pool for as long as the process lives. */
  private static final Map<String, Proposer> BY_GROUP = new ConcurrentHashMap<>();

  private final Method takeTasks;
  private final Constructor<?> newTask;
  private final Field taskEntry;
  private final Field taskDone;
  private final Field taskTerm;

  /** What JRaft has asked its pool to run during the present proposal. */
  private final List<Runnable> deferred = new ArrayList<>();

  private volatile @Nullable Thread proposing;

  private Proposer(String group) {
    try {
      Class<?> task = Class.forName(NodeImpl.class.getName() + "$LogEntryAndClosure");
      takeTasks = opened(NodeImpl.class.getDeclaredMethod("executeApplyingTasks", List.class));
      newTask = opened(task.getDeclaredConstructor());
      taskEntry = opened(task.getDeclaredField("entry"));
      taskDone = opened(task.getDeclaredField("done"));
      taskTerm = opened(task.getDeclaredField("expectedTerm"));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of JRaft takes entries in another way", e);
    }
    ThreadPoolsFactory.registerThreadPool(group, new Pool());
  }

  static Proposer of(String group) {
    return BY_GROUP.computeIfAbsent(group, Proposer::new);
  }

  /** As {@link NodeImpl#apply}, for one thread at a time, and a node that is running. */
  void propose(NodeImpl node, byte[] data, Closure done, long term) {
    LogEntry entry = new LogEntry();
    entry.setData(ByteBuffer.wrap(data));
    proposing = Thread.currentThread();
    try {
      Object task = newTask.newInstance();
      taskEntry.set(task, entry);
      taskDone.set(task, done);
      taskTerm.setLong(task, term);
      takeTasks.invoke(node, List.of(task));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Raft has failed, and this member must restart", e);
    } finally {
      proposing = null;
    }
    // JRaft held its locks when it asked, and has let go of them now.
    deferred.forEach(Runnable::run);
    deferred.clear();
  }

  private static <T extends AccessibleObject> T opened(T member) {
    member.setAccessible(true);
    return member;
  }

  private final class Pool extends ThreadPoolExecutor {
    Pool() {
      super(
          0,
          Utils.MAX_CLOSURE_EXECUTOR_POOL_SIZE,
          Utils.CLOSURE_EXECUTOR_KEEP_ALIVE_SECONDS,
          SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("raft-task-", 0).factory());
    }

    @Override
    public void execute(Runnable task) {
      if (Thread.currentThread().equals(proposing)) {
        deferred.add(task);
      } else {
        super.execute(task);
      }
    }
  }
}
