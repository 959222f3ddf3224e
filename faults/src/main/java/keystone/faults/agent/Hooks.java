package keystone.faults.agent;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts a call of {@link Agent} at the start of two methods of Netty's, and one of the JDK's. */
final class Hooks implements ClassFileTransformer {
  private static final String EPOLL_CONFIG = "io.netty.channel.epoll.EpollChannelConfig";

  private final Class<?> target;
  private final String method;
  private final Consumer<CodeBuilder> prologue;
  private boolean applied;

  private Hooks(String target, String method, Consumer<CodeBuilder> prologue)
      throws ClassNotFoundException {
    this.target = Class.forName(target);
    this.method = method;
    this.prologue = prologue;
  }

  static void install(Instrumentation instrumentation)
      throws ClassNotFoundException, UnmodifiableClassException {
    new Hooks("io.netty.channel.DefaultChannelPipeline$HeadContext", "write", Hooks::beforeWrite)
        .apply(instrumentation);
    new Hooks(EPOLL_CONFIG, "getOption", Hooks::beforeGetOption).apply(instrumentation);
    new Hooks("sun.nio.ch.FileChannelImpl", "force", Hooks::beforeSync).apply(instrumentation);
  }

  private void apply(Instrumentation instrumentation) throws UnmodifiableClassException {
    instrumentation.addTransformer(this, true);
    instrumentation.retransformClasses(target);
    // The JVM ignores a transformer that fails, and the fault would then silently do nothing.
    if (!applied) {
      throw new IllegalStateException("could not change " + target.getName() + "." + method);
    }
  }

  @Override
  public byte @Nullable [] transform(
      ClassLoader loader, String name, Class<?> changed, ProtectionDomain domain, byte[] bytes) {
    if (changed != target) {
      return null;
    }
    ClassFile files =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader())));
    boolean[] found = {false};
    CodeTransform prepend =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            found[0] = true;
            prologue.accept(code);
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    byte[] result =
        files.transformClass(
            files.parse(bytes),
            ClassTransform.transformingMethodBodies(
                each -> each.methodName().equalsString(method), prepend));
    applied = found[0];
    return result;
  }

  /** {@code if (Agent.beforeWrite(head, message, promise)) return;} */
  private static void beforeWrite(CodeBuilder code) {
    MethodTypeDesc type =
        MethodTypeDesc.of(
            CD_boolean,
            ClassDesc.of("io.netty.channel.ChannelHandlerContext"),
            CD_Object,
            ClassDesc.of("io.netty.channel.ChannelPromise"));
    code.aload(1)
        .aload(2)
        .aload(3)
        .invokestatic(ClassDesc.of(Agent.class.getName()), "beforeWrite", type)
        .ifThen(CodeBuilder::return_);
  }

  /** {@code if ((value = Agent.beforeGetOption(channel, option)) != null) return value;} */
  private static void beforeGetOption(CodeBuilder code) {
    ClassDesc channel = ClassDesc.of("io.netty.channel.Channel");
    MethodTypeDesc type =
        MethodTypeDesc.of(CD_Object, channel, ClassDesc.of("io.netty.channel.ChannelOption"));
    code.aload(0)
        .getfield(ClassDesc.of(EPOLL_CONFIG), "channel", channel)
        .aload(1)
        .invokestatic(ClassDesc.of(Agent.class.getName()), "beforeGetOption", type)
        .dup()
        .ifThen(Opcode.IFNONNULL, CodeBuilder::areturn)
        .pop();
  }

  /** {@code Agent.beforeSync()}, by reflection, since the JDK's classes cannot see the agent's. */
  private static void beforeSync(CodeBuilder code) {
    ClassDesc loader = ClassDesc.of("java.lang.ClassLoader");
    ClassDesc method = ClassDesc.of("java.lang.reflect.Method");
    code.invokestatic(loader, "getSystemClassLoader", MethodTypeDesc.of(loader))
        .ldc(Agent.class.getName())
        .invokevirtual(loader, "loadClass", MethodTypeDesc.of(CD_Class, CD_String))
        .ldc("beforeSync")
        .aconst_null()
        .invokevirtual(
            CD_Class, "getMethod", MethodTypeDesc.of(method, CD_String, CD_Class.arrayType()))
        .aconst_null()
        .aconst_null()
        .invokevirtual(
            method, "invoke", MethodTypeDesc.of(CD_Object, CD_Object, CD_Object.arrayType()))
        .pop();
  }
}
