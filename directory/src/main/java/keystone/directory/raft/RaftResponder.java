package keystone.directory.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RaftServerService;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands one request to JRaft and returns its response. Appends go in on the loop, which keeps their
 * order and saves a thread; the rest may wait for a disk or a download.
 */
record RaftResponder(Loop loop, Consumer<Message> reply) implements RpcContext {
  private static final Logger LOG = LoggerFactory.getLogger(RaftResponder.class);

  /** Serves a request, or refuses it if the member is not running. The reply runs on the loop. */
  static void serve(
      Loop loop,
      Executor blocking,
      @Nullable RaftServerService node,
      Message request,
      Consumer<Message> reply) {
    RpcRequestClosure done = new RpcRequestClosure(new RaftResponder(loop, reply));

    if (node == null) {
      done.run(new Status(RaftError.EBUSY, "not admitted yet"));
    } else if (request instanceof RpcRequests.AppendEntriesRequest) {
      handle(node, request, done);
    } else {
      blocking.execute(() -> handle(node, request, done));
    }
  }

  private static void handle(RaftServerService node, Message request, RpcRequestClosure done) {
    try {
      Message response = dispatch(node, request, done);
      if (response != null) {
        done.sendResponse(response);
      }
    } catch (IllegalStateException e) {
      // JRaft throws this at requests that overlap its shutdown.
      LOG.warn("Cannot serve {}: {}", request.getClass().getSimpleName(), e.getMessage());
      done.run(new Status(RaftError.EINTERNAL, "cannot serve it"));
    }
  }

  /** A switch on types is linked at its first use, which for a deposed leader is an election. */
  @SuppressWarnings("IfChainToSwitch")
  private static @Nullable Message dispatch(
      RaftServerService node, Message request, RpcRequestClosure done) {
    if (request instanceof RpcRequests.AppendEntriesRequest append) {
      return node.handleAppendEntriesRequest(append, done);
    } else if (request instanceof RpcRequests.RequestVoteRequest vote) {
      return vote.getPreVote()
          ? node.handlePreVoteRequest(vote)
          : node.handleRequestVoteRequest(vote);
    } else if (request instanceof RpcRequests.InstallSnapshotRequest install) {
      return node.handleInstallSnapshot(install, done);
    } else if (request instanceof RpcRequests.TimeoutNowRequest timeout) {
      return node.handleTimeoutNowRequest(timeout, done);
    } else if (request instanceof RpcRequests.GetFileRequest file) {
      return FileService.getInstance().handleGetFile(file, done);
    }
    throw new IllegalStateException("not a request");
  }

  @Override
  public void sendResponse(Object response) {
    loop.execute(() -> reply.accept((Message) response));
  }

  @Override
  public Connection getConnection() {
    throw new UnsupportedOperationException("only JRaft's own request processors need this");
  }

  @Override
  public String getRemoteAddress() {
    return "a member";
  }
}
