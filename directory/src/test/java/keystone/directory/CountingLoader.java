package keystone.directory;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Consumer;

/**
 * Loads the project's classes again, and has the directory's report each call of their methods.
 * That measures work, and is the same on any machine.
 */
final class CountingLoader extends ClassLoader {
  /** Each loader has its own. */
  public static final class Calls {
    /** Is given the name of the method's class. */
    static Consumer<String> listener = _ -> {};

    private Calls() {}

    public static void report(String className) {
      listener.accept(className);
    }
  }

  private record Reporting(String className) implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      code.loadConstant(className)
          .invokestatic(
              ClassDesc.of(Calls.class.getName()), "report", MethodTypeDesc.of(CD_void, CD_String));
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
    }
  }

  CountingLoader() {
    super(CountingLoader.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("keystone.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded == null ? findClass(name) : loaded;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes = requireNonNull(in, name).readAllBytes();
      if (name.matches("keystone\\.(wire\\.directory|directory\\.[a-z]+)\\..*")) {
        ClassFile files = ClassFile.of();
        bytes =
            files.transformClass(
                files.parse(bytes), ClassTransform.transformingMethodBodies(new Reporting(name)));
      }
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
