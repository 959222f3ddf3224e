package keystone.directory.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/**
 * Replaces JRaft's own transport, through its service loader. To JRaft a member is only its
 * position, so addresses are in no log, and can change between runs.
 */
@SPI(priority = 1)
public final class RpcPlugin implements RaftRpcFactory {
  /** The one thing that JRaft passes from a node to its RPC client is its options. */
  static final class Options extends NodeOptions {
    private final RaftCaller caller;

    Options(RaftCaller caller) {
      this.caller = caller;
    }
  }

  static PeerId peer(int position) {
    return new PeerId("member", position + 1);
  }

  static int position(Endpoint endpoint) {
    return endpoint.getPort() - 1;
  }

  @Override
  public void registerProtobufSerializer(String className, Object... args) {}

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("requests arrive through RaftResponder");
  }

  /** Links connect by themselves, so every endpoint counts as connected. */
  private static final class Client implements RpcClient {
    private volatile @Nullable RaftCaller caller;

    @Override
    public boolean init(RpcOptions options) {
      caller = ((Options) options).caller;
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup group) {}

    @Override
    public Object invokeSync(
        Endpoint endpoint, Object request, InvokeContext context, long timeoutMs)
        throws RemotingException {
      throw new RemotingException("JRaft calls synchronously only to test a connection");
    }

    @Override
    public void invokeAsync(
        Endpoint endpoint,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMs)
        throws RemotingException {
      requireNonNull(caller).call(position(endpoint), (Message) request, callback, timeoutMs);
    }
  }
}
