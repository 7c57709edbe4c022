package dev.switchback.simulator.fibers;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Loads some packages afresh, with their monitors and their calls for threads, time and waiting sent to {@link Hooks}. */
public final class Rewriter extends ClassLoader {
    private static final ClassDesc HOOKS = ClassDesc.of(Hooks.class.getName());
    private static final MethodTypeDesc OF_LOCK = MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object);

    /** Besides these, any call that can be interrupted is one that waits. */
    private static final Set<String> ESCAPES = Set.of(
            "Thread.start",
            "LockSupport.park",
            "ReentrantLock.lock",
            "System.currentTimeMillis",
            "Instant.now",
            "Math.random",
            "ThreadLocalRandom.current",
            "CompletableFuture.delayedExecutor",
            "Executors.newFixedThreadPool",
            "Executors.newSingleThreadExecutor",
            "Executors.newSingleThreadScheduledExecutor");

    private final List<String> packages;

    public Rewriter(String... packages) {
        super(Rewriter.class.getClassLoader());
        this.packages = List.of(packages);
    }

    /** Calls the only public constructor of a rewritten class, which the caller knows by an interface. */
    public <T> T create(Class<T> type, String className, Object... arguments) {
        try {
            return type.cast(loadClass(className).getConstructors()[0].newInstance(arguments));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(className, e);
        }
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (packages.stream().noneMatch(prefix -> name.startsWith(prefix + "."))) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        try (InputStream in = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
            ClassFile files = ClassFile.of(
                    ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofClassLoading(getParent())));
            byte[] bytes = files.transformClass(files.parse(in.readAllBytes()), Rewriter::rewrite);
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private static void rewrite(ClassBuilder type, ClassElement element) {
        if (!(element instanceof MethodModel method)) {
            type.with(element);
            return;
        }
        boolean locks =
                method.flags().has(AccessFlag.SYNCHRONIZED) && !method.flags().has(AccessFlag.STATIC);
        type.transformMethod(method, (builder, part) -> {
            switch (part) {
                case AccessFlags flags when locks -> builder.withFlags(flags.flagsMask() & ~Modifier.SYNCHRONIZED);
                case CodeModel body when locks -> builder.withCode(code -> underMonitor(code, body));
                case CodeModel body -> builder.transformCode(body, Rewriter::redirect);
                default -> builder.with(part);
            }
        });
    }

    private static void underMonitor(CodeBuilder code, CodeModel body) {
        code.aload(0).invokestatic(HOOKS, "monitorEnter", OF_LOCK);
        Label start = code.newBoundLabel();
        for (CodeElement element : body) {
            if (element instanceof ReturnInstruction) {
                code.aload(0).invokestatic(HOOKS, "monitorExit", OF_LOCK);
            }
            redirect(code, element);
        }
        Label handler = code.newBoundLabel();
        code.aload(0).invokestatic(HOOKS, "monitorExit", OF_LOCK).athrow().exceptionCatchAll(start, handler, handler);
    }

    private static void redirect(CodeBuilder code, CodeElement element) {
        switch (element) {
            case MonitorInstruction monitor ->
                code.invokestatic(
                        HOOKS, monitor.opcode() == Opcode.MONITORENTER ? "monitorEnter" : "monitorExit", OF_LOCK);
            case InvokeInstruction call -> redirectCall(code, call);
            case InvokeDynamicInstruction lambda ->
                code.invokedynamic(DynamicCallSiteDesc.of(
                        lambda.bootstrapMethod(),
                        lambda.name().stringValue(),
                        lambda.typeSymbol(),
                        lambda.bootstrapArgs().stream()
                                .map(Rewriter::redirectReference)
                                .toArray(ConstantDesc[]::new)));
            default -> code.with(element);
        }
    }

    private static void redirectCall(CodeBuilder code, InvokeInstruction call) {
        ClassDesc owner = call.owner().asSymbol();
        String name = call.name().stringValue();
        Optional<MethodTypeDesc> hook = hook(owner, name, call.typeSymbol(), call.opcode() == Opcode.INVOKESTATIC);
        if (hook.isPresent()) {
            code.invokestatic(HOOKS, name, hook.get());
            return;
        }
        if (escapes(owner, name, call.typeSymbol())) {
            code.ldc(owner.displayName() + "." + name + call.typeSymbol().displayDescriptor())
                    .invokestatic(
                            HOOKS, "unsupported", MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String));
        }
        code.with(call);
    }

    private static ConstantDesc redirectReference(ConstantDesc argument) {
        if (!(argument instanceof DirectMethodHandleDesc target)
                || !target.lookupDescriptor().startsWith("(")) {
            return argument;
        }
        DirectMethodHandleDesc.Kind direct = DirectMethodHandleDesc.Kind.STATIC;
        return hook(
                        target.owner(),
                        target.methodName(),
                        MethodTypeDesc.ofDescriptor(target.lookupDescriptor()),
                        target.kind() == direct)
                .<ConstantDesc>map(type -> MethodHandleDesc.ofMethod(direct, HOOKS, target.methodName(), type))
                .orElse(argument);
    }

    private static Optional<MethodTypeDesc> hook(ClassDesc owner, String name, MethodTypeDesc type, boolean isStatic) {
        return inJdk(owner)
                .flatMap(receiver -> Stream.of(Hooks.class.getDeclaredMethods())
                        .filter(hook -> hook.getName().equals(name) && Modifier.isPublic(hook.getModifiers()))
                        .filter(hook -> isStatic
                                ? typeOf(hook).equals(type)
                                : hook.getParameterCount() > 0
                                        && hook.getParameterTypes()[0].isAssignableFrom(receiver)
                                        && typeOf(hook).dropParameterTypes(0, 1).equals(type))
                        .map(Rewriter::typeOf)
                        .findAny());
    }

    private static boolean escapes(ClassDesc owner, String name, MethodTypeDesc type) {
        return inJdk(owner).stream()
                .flatMap(found -> Stream.of(found.getMethods()))
                .filter(method ->
                        method.getName().equals(name) && typeOf(method).equals(type))
                .anyMatch(method -> ESCAPES.contains(owner.displayName() + "." + name)
                        || Arrays.asList(method.getExceptionTypes()).contains(InterruptedException.class));
    }

    private static Optional<Class<?>> inJdk(ClassDesc owner) {
        try {
            return owner.packageName().startsWith("java.")
                    ? Optional.of(owner.resolveConstantDesc(MethodHandles.publicLookup()))
                    : Optional.empty();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(owner.displayName(), e);
        }
    }

    private static MethodTypeDesc typeOf(Method method) {
        return MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                .describeConstable()
                .orElseThrow();
    }
}
